# Peers that can be ranged

Entry: D16

**Found by** an independent tester (a model). With frames to 150 m and ranging to 90 m, only the GPS stakes were ever usable. Seven deaf radios of 49 closed over half of the sound stakes.

## What each key of a real radio cost

`frostmark-small` without its storm, seed 1, open share of the first 60 rounds.

| key | before | with the changes below |
| --- | --- | --- |
| none | 0.728 | |
| clocks that drift; answers that cost bytes | 0.728; 0.727 | |
| 5% of links one-way | 0.711 | |
| slow GPS errors | 0.626 | |
| frames of 128 bytes, with 21 of overhead | 0.597 | 0.734 |
| collisions | 0.521 | see [stakes-that-expect-collisions.md](stakes-that-expect-collisions.md) |
| frames to 120 m, ranging to 90 m | 0.184 | 0.755 |
| all the radio's keys | 0.005 | |

## Frames that carry further than ranging

A stake heard 21 others and could range 12. It gave its 16 places by address, so it lost a quarter of its links. It also took itself for part of a crowd, and its list was partial for good.

| option | |
| --- | --- |
| More places | Memory and CPU grow with the square of the ratio of the ranges. Not built. |
| Drop a peer after so many failures, and take the next | Each generation costs four rounds, and a low address that is out of reach ousts a sound link at each retry. Not built. |
| **Range a stranger before it takes a ranged peer's place** | Chosen. All candidates are tried at once, and the result that wins a place is the link's first reading. |

One posterior says when a stake is out of reach, and how many in earshot can be ranged, which decides whether there is a crowd. Failures count only if the stake's own ranging has worked since it met the other.
A radio that beats its data sheet shows itself by two peers that never answer.

On 250 stakes over 40 rounds, frames to 90, 120, 150 and 300 m open 0.734, 0.743, 0.730 and 0.219. The last hears about 100 stakes and must try them all: 86% are usable by round 40.

## Small frames

Every message was filled to 120 bytes, where a frame holds 90. So it cost 198 bytes, and was lost with either fragment. Now only a record that is too long for a frame goes in fragments.
Trimming lists and patches to 14 entries, so that none is too long, gained nothing that two seeds could show.

## Deaf radios

A deaf stake is heard, so its links aged and stayed in use. A stake's error from its own links then followed the vaguest of them: 2 to 3 m, with a true error of 0.5 m. A silent peer did no such harm, since its belief is dropped.
Now the belief of a peer whose link has aged by more than a link's error is dropped too, while two other links still answer. The peer keeps its place, so the failure detector still sees the link fail.

On the tester's seed 2, the share of all stakes that are usable at hour 36 rose from 0.41 to 0.76. With the seven silent it is 0.78.

**Tests.** `tests/stake/radio/test_peers.py`.
