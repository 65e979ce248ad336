# The head start rests on the word of planting

Entry: D20

**Problem.** The budget's first 16 minutes borrow 2,080 bytes from the rest of the first hour. That hour went by the stake's clock, so a stake that lost its disk while its clock was reset borrowed again.
Three rules repaid such a loan once the time was known: a debt, a flag for a false start, and a third standing in every frame. They still left a wiped survey 3% over its budget. Real stakes took no head start at all.

**Decision.** The budget's time counts from the stake's planting, on the boot timer, and no clock enters it.

| the boot | its budget's time begins at |
| --- | --- |
| is told of its planting, and has a blank disk | zero |
| has a disk | its last entry, and 16 minutes at least |
| has a blank disk, and is not told | 16 minutes, where the whole loan is owed |

The time is a lower bound, so evidence may move it on. A reading on one of the stake's own links shows that it was planted before that reading. So a refill usually ends the repayment within a few rounds.
The debt, the flag and the standing are deleted.

**A blank disk must repay.** An earlier life may be anywhere in its first hour. If it has borrowed P by age A, the new life must stay P below the flat rate by 3,600 s − A, for every A. That is the repayment's own slope, so no kinder curve exists.

| option | result |
| --- | --- |
| no head start | Sound. Three 90-round cold starts lost 0.05 to 0.08 of their open share, together with the wait for a proved time. |
| the word, but only in the survey's first minutes by the clock | A wiped stake with a proven time would owe nothing. But a late planting with a reset clock borrows unseen, and stakes that are planted over days get nothing. Not built. |
| neighbours say that nobody was planted lately | Unsound if they were wiped too, or cut off. Not built. |
| the word, and repayment until a reading comes back | Chosen. |

**Cost.** 120 stakes lose their disks in round 75, on seeds 21 to 23. The table gives rounds to reopen.

| wiped | a blank disk goes by its clock | it repays |
| --- | --- | --- |
| a random third | 14, 10, 14 | 12, 13, 11 |
| all | 17, 24, 16 | 29, 36, 34 |

So the cost falls where no reading comes back. Calm starts are unchanged, and stakes that are planted late now have a head start too.

**A restart in the first hour repays too long.** A kept disk's last entry can be 20 rounds old, and a reading moves the time on only to within five minutes. A restart of 12 stakes in round 50 closed them for 21, 21, 21, 21, 20 and 21 rounds on six seeds, and for 18, 21, 18, 16, 21 and 21 in 0.10.0.
Counting on to the last wake that the disk has noted gave 21, 19, 16, 21, 19 and 21. A boot now does that.

## Who gives the word

- The sim gives it at a stake's first boot.
- A host gives it once. A host that may have run before gives none for plantings before its first full round. So one that is launched late has slow stakes for 44 rounds.
- On a real stake, nothing on the card can be the word, because a card can be written again from its image. A token from `provision` was rejected for that reason, and so was a flag in the unit.
  An hour of waiting for the start, by the boot timer, is sound. So is `stake --planted`, whose file names the computer's boot and is used up.

**A wrong first version** made every real stake repay. A fleet that is simply switched on as it is planted would then have mapped more slowly than in 0.10.0, for a loan that nobody took.
So a real stake takes part only if its file has `head_start = true`. A file without the key keeps the flat rate.

**A second word passed the budget.** A crew could give the word to a second card within an hour of the first one's last frame, and only the manual forbade it.

| option | |
| --- | --- |
| Neighbours that know the address end the loan | Not built. Some of it is spent by then, and they may have been wiped too. |
| A dated word from the office | Not built. Two cards can use one word within its span. |
| A loan in proportion to the silence that the computer can prove | Not built. Two loans may overlap, so the whole one still needs 34 minutes. |
| **The word needs an hour of the computer's uptime, and of an unused port** | Chosen. A crew switches the day's stakes on as it leaves camp, which costs 0.4 Wh each. |

Changing a card restarts the computer. If only the data's folder is replaced, the port's time stamp shows the last frame. A radio on UDP has no such stamp, so there only the uptime counts.

**Tests:** `tests/stake/radio/test_head_start.py`, `test_the_budget_outlasts_the_loss_of_both_disk_and_clock`, `tests/engines/device/test_first_start.py` and `test_only_one_boot_on_one_life_of_a_host_is_told_of_a_planting`.
