# New links put off the watch on the old ones

Entry: new

**Found** by `test_a_stake_that_is_put_back_from_where_it_had_two_links_raises_the_alarm_again`, after a redraw. A stake on two links was moved 26 m, and neither link was seen to break in the next 37 rounds.

**Cause.** A stake ranges an old link when it has had no result for 12 rounds. The move brought three new peers, whose young links gave results enough. And two links hold no place, so meeting them opened no vote.

**Fix.** A stake with fewer than three live links checks them all when it ranges a new peer. Both now break three rounds after the move.
