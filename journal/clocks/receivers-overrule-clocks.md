# Clocks that were wrong alike dated a survey for good

Entry: stake-2

**Found by** an independent tester (a model), and left by [the poll of clocks](one-wrong-clock-dated-the-survey.md). Five first stakes with one wrong clock, or a restart of all with one, misdated every later reading.
One crew sets all clocks, so that is their likeliest fault.

**Cause.** A fix reached the stake stamped by its own clock, without the receiver's time.

**Fix.** A fix carries that time. A receiver that agrees says nothing, so calm runs send what they did. One that does not floods an objection, and a stake that holds two alike takes their time,
with a flag that beats any count of clocks. A stake that seems to have been off for an hour waits five rounds before it ranges, unless it has proof.

| option | why not |
| --- | --- |
| one receiver decides | one with a wrong date would misdate a sound survey |
| any error over the tolerance counts | at 50 ppm a survey could drift so far in 18 days, and every stake would begin a new life for it |
| no reading until receivers have confirmed the time | a district without GPS would take none, and every cold start would wait |

**Cost.** Five rounds without ranging after a long outage of all. A lone receiver with a wrong date holds readings up for 10 rounds, and each of its floods costs every stake three frames of 44 bytes, at gaps that double up to 1,024 rounds.

**Still open** of K25 and K118: stakes that range before the word reaches them misdate those readings, and with under two receivers that give the date nothing is corrected.

**Tests:** `tests/stake/test_receivers_time.py`, and the five wrong clocks of `test_clock_poll.py`. The rest is `misdated_far_from_receivers`.

**On real stakes** the date comes from `RMC`. Six processes whose clocks were an hour ahead took the right time from four such receivers, and the one whose readings were listed had misdated none. Their status gave the
computer's clock as `t_s`, and now gives the survey's time. `GGA` alone corrects nothing, as an independent tester (a model) showed under `air`: its time of day cannot tell an hour's error from a year and an hour's.

## Readings wait for the word

Five rounds were too few: the word took 22 to cross 16 columns of restarted stakes. A new disk, and a downtime under an hour, did not wait at all.
A receiver that agrees now makes its stake's time proven, which every frame shows already. So a sound time is confirmed at a hop a round for no bytes, and the wait can be 40 rounds.

| tried | result |
| --- | --- |
| a wait of 20 rounds | The far end misdated readings. |
| stating the receivers' time unasked, four times | The word came no sooner. Not kept. |
| ending the wait with any change of time | With all clocks wrong, a reading was dated by a time that had only won an election. Three hours later another got its id, which broke `durable`. |
| keeping the wait in memory | An independent tester (a model) ended a district's wait by restarting one stake again. |

**Cost.** Where no receiver is heard after a restart of all, there are no readings or submissions for 40 rounds.

**Left.** Word that takes longer, receivers that give no date, errors under five minutes, and a clock that is set back by about its downtime.

**Later:** [the wait has no end, and holds at a first boot too](no-reading-before-the-time-is-proved.md).
