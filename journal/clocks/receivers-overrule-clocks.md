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
