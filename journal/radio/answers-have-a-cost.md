# The far end pays for its answers

Entry: B10

**Found by** an independent tester (a model). The asker paid for all 16 bytes of an exchange, but a duty cycle binds the radio that sends. In a crowd of 144, the 16 stakes of the backbone
answer nearly everything, and 27 to 38 radios sent up to 10,576 bytes an hour.

With `ranging.answer_bytes`, a stake moves bytes from its budget into a small purse, and allows its radio as many answers as that pays for. The purse holds 16 answers, or a quarter of a round's bytes.
It takes at most half of what is available, so that a stake which many range can still acknowledge their readings.

## The emulator cannot close a radio at once

The asker needs its result within the step, and the far end may be in another process.

| option | |
| --- | --- |
| A barrier in each step | Hosts have none, and must not wait for each other. Not built. |
| Share the allowance out by lot among all who could ask | Exact, but in that crowd it would refuse most questions while the purse was full. Not built. |
| **The far end's share says when it closes** | Chosen. That takes two steps of eight, in any sharing. Late answers are logged, so `check` sees them. |

The stake keeps 32 answers of its hourly budget back for late ones. A real radio is exact, and does not need them.

**A wrong guess.** I took that reserve to be enough. A test with random restarts sent 9,214 bytes, since each restart forgot a debt. Now a later life starts by owing the reserve, which delays its first answers by about four rounds.

## Results

Two hours, seeds 1 and 2. The peak counts what each radio really sent.

| survey | `answer_bytes` | peak bytes | open share | rounds to map | readings |
| --- | --- | --- | --- | --- | --- |
| crowd of 144 | 0 | 8,970 and the answers | 0.967 | 6 | 4,025 |
| crowd of 144 | 8 | 8,541 | 0.928 | 10.5 | 3,012 |
| grid of 64 | 0 | 8,971 and the answers | 0.938 | 9 | 803 |
| grid of 64 | 8 | 8,578 | 0.936 | 10.5 | 802 |

The crowd also keeps every promise through a restart of all, and through wiping 30%, with a peak of 8,585. One machine's processes and two hosts gave the same record.

## A question and an answer of one size

**Found by** an independent tester (a model). `check` knew a stake's exchanges by their size. With 8 bytes of 16, as plans have, its answers counted too, so it could claim about twice the results that it had.

| option | |
| --- | --- |
| A column in `traffic/` | It needs a new journal version, and eight more bytes in each journalled row of every run. Not built. |
| Refuse an even split | It is the usual one. Not built. |
| **Go by the time** | Chosen. A question is logged at its stake's wake, which follows from the seed. An answer is logged at the asker's time. The count is exact, and no file changes. |
