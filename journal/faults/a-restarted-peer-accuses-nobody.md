# A restarted peer accuses nobody

Entry: new

**Found** by an expected failure. A stake resumed from a pause in which three of its four peers had been replanted. Three links broke, so it was sure of its own move, and raised `moved` for two rounds.

**Cause.** All three peers had begun new lives, which is how a replanted stake shows, and the vote ignored that.

**Fix.** A link to a new life that has no place yet, or one that fits the peer's new place, still breaks. But it no longer makes the vote sure, so the alarm waits for the stake's new place.

**Left.** If most of a stake's peers are moved while running, it has the inputs of its own move. On 14 such moves there were eight false alarms, all raised by a vote. Seven were withdrawn within 2 to 27 rounds.
Waiting for a new place in every case would end them, and lose the true alarm of each stake that finds none.

**Test.** `test_a_stake_whose_peers_were_moved_together_does_not_call_itself_moved`.
