# Eight ways to be confidently wrong

Each of these broke `honest` on some seed. In each case I dumped the stakes' links, patches and vectors and compared them with
the truth, which took minutes. An earlier guess at the first, made without doing that, had cost more and found nothing.

## 1. The wrong link takes the blame

**Seen:** `Layout(1000, seed=81)`. Seventy stakes at a tip were 8 to 11 m off and claimed 4.9 m.

**Cause:** the GPS stake at the tip has three links, with errors of +8.8, +0.7 and −0.4 m. Three links have one spare, so all three
residuals are equally suspect. Data snooping dropped the innocent one. The other two then fitted perfectly, 12 m from the truth,
with a variance of 2 m². Geodesists call this separability. Every vector and the anchor carried that error.

| tried | worst coverage | why |
| --- | --- | --- |
| as it was | 91%, 3 misleading | |
| add the mesh's exposure to the fix (the earlier guess) | no change | probably because the mesh is seated before it can measure that |
| add each rival culprit's layout to the patch's covariance | 86% | the point became too vague to keep, and peers went on using the vector from an earlier patch |
| the same, capped at 20 m² | 88% | the images were now honest, but the anchor's particles cancelled the tip's spread |
| also widen by each anchor's looseness | 89% | and 0.054 of open share lost on 48 plain layouts: every anchor is loose in the first rounds |
| instead, the GPS stake adds its own patch variance to its fix's noise | 94%, none misleading | kept; open share 0.887 against 0.888 |

The last works because a tie's error is the same for everyone, in the vectors and in the anchor alike, and a fix's error is the
one thing in the particles that behaves so.

A weakly placed GPS stake also has a heavy tail when no residual shows. A vector to it now starts with v + v²/k in place of v:

| k (m²); 200 layouts of 400 stakes, 24 rounds | runs under 95% coverage | lowest | open share |
| --- | --- | --- | --- |
| none | 4 | 94.3% | 0.712 |
| 0.4 | 0 | 95.5% | 0.695 |
| 1.2, kept, with the radius of 5 below | 0 | 95.3% | 0.704 |

## 2. A restart that nobody sees

**Seen:** two or three stakes misleading by 53 m and 384 m, in 2 of about 500 fault-campaign runs. Each vanished when I changed
something unrelated. I traced the second, and the first has the same mark: a crash that ends on a multiple of 251 s.

**Wrong guess:** a folded patch, since errors grew with the distance from a line. Three patches were folded for one round, and
none was the source.

**Cause:** the boot number is the clock modulo 251, and the first frame id came from it. A stake that restarted on a multiple of
251 s kept both. A peer read the old life's vectors in the new life's mirrored frame, and passed them to every restarted stake
behind it. The first frame id now also moves on by 5 for each lap of 251 s. A wider boot number would cost a byte in every frame.

## 3. A dense strip is not a sheet

**Seen:** `frostmark` seed 51: the ridge was covered 88.5% of the time.

**Cause:** vectors in a sheet are credited for roads side by side, and a sheet was known by its link count. A ridge three stakes
wide has 11 links a stake. It is now known by the shape of its patch. z is the error of the true image in claimed standard
deviations, at the 80th percentile of a strip's stakes; 72 strips of each size.

| | mean z, 300 / 62 stakes | largest z | lowest coverage of the strip, while ambiguous | runs under 90% |
| --- | --- | --- | --- | --- |
| by links | 2.05 / 2.09 | 4.8 / 4.8 | 67% / 66% | at least 5 / at least 5 |
| by shape | 1.55 / 1.62 | 3.8 / 2.9 | 90% / 94% | 0 or 1 / 0 |

Plain layouts lost nothing (open share 0.704 on both sides).

## 4. A partition that halves the density

**Seen:** campaign seed 5302 with 2,000 real processes, and the same in the sim: 14 stakes claimed 4.9 m and were up to 607 m off. Everyone had
restarted, and a partition then took 49% of the stakes at random, leaving two interleaved networks of five or six neighbours.

**Two causes.** Patches take a missing link for distance, and folded themselves to explain links that only the partition had removed, so
some images were wrong. Then a stake with two images counted as vouching for whatever mode it held. Where the true peak missed its
image, the mirror peak was left alone, and spread from stake to stake with no limit.

| | worst coverage | misleading |
| --- | --- | --- |
| as it was | 94.1% | 12 and more |
| two images vouch only for two modes | 96.1% | 0 |
| and missing links never count | 98.9% | 0 |
| and they do not count while two known neighbours go unheard (kept) | 98.9% | 0 |

A stake knows of such neighbours from its disk. After an empty disk it does not, so its patches can still fold under such a partition.

## 5. Slack in the wrong places

- **First twin lobes.** In round 7 of one layout, 14% of stakes had two lobes from two vectors, one of them 20 to 30 m wrong.
  Nothing can check two vectors, and such a stake is not usable anyway. Its lobes now start four times as wide. The lowest
  coverage of 200 layouts went from 91.7% to 94.3%, at no cost.
- **The minor axis.** Slack given up to stay under 5 m was given up on both axes, though only one counts. On the Michigan mesh, 3 of
  16 seeds broke `honest` at first, 2 after the other changes here, and none after this one.
- **Small surveys.** One of 28 storms on 600 stakes was a shared error of four standard deviations, much of it in the central solve too. A usable
  stake in a small survey now has a radius of 5.

I first counted every absent peer, though its link may still be listed. That changed the patches along every partition, and tipped
`storm-partition-small` over its `recovery` limit (0.619 m against 0.611). Only unlisted ones count now. That run passes, but narrowly.

## 6. Two stakes with one tag

**Seen:** `python -m benchmarks.audit run hosts --seed 234` at f1f5c43 had six stakes 80 to 260 m off and claiming 4.9 m, after their host was
killed twice under a partition and 70% loss.

**Wrong guess:** the folded patches of section 4.

**Cause:** range lists name a stake by 16 bits of its address, and two stakes 103 m apart had the same tag. As one point they folded the
patch of a stake between them, and every vector through it came out mirrored.

A stake that hears both now lists the tag with a range of 0, and whoever holds that list leaves the tag out of its patch. A wider tag would
cost a byte for every link and point on air. A stake with a GPS stake's tag also took itself for that stake, and no longer does. Two stakes
three or four hops apart have no common neighbour to notice them, and can still spoil the patches between them.

## 7. Links that collisions hide

**Seen:** the outside audit's 49 stakes with collisions, 2,000 bytes an hour and many restarts. Coverage fell as low as 63%, with wide lobes up to 250 m off.

**Cause:** one vector was up to 70 m too long. Its GPS stake had only two links ranged so far, and a patch took the missing ones for distance and flipped it outward.

| seeds 1 to 40 | broke `honest` | lowest coverage |
| --- | --- | --- |
| as it was | 5 | 63% |
| trust a vague GPS point less | 4 | 59% |
| and, with collisions, never read a missing link | 0 | 96% |

I kept the last change alone. On fresh seeds 41 to 80 none broke, and the lowest coverage was 98%.

## 8. An anchor sent too soon

**Seen:** campaign seed 7169 at 2a53eed fell to 86% for three rounds after a partition. Errors of 2 to 3 m lay just outside their regions, at one end of the survey.
Later commits to the ledger hid it by changing the timing.

**Wrong guess:** two interleaved meshes that floated apart. The partition held 11 stakes, and the mesh kept its shape throughout.

**Cause:** a crash loop had wiped a GPS stake and many stakes around it. It came back 7 m from its place, met its peers one by one, and announced an anchor while still 3 m off.
Its particles showed none of that. It sent a better one four rounds later, but refills filled the air and anchors came last, so both crept outward. The error
crossed a quarter of the survey as a wave.

A GPS stake now announces nothing until it has been still for three rounds with most of its peers holding it, and the others keep its old anchor meanwhile.
An anchor that has jumped by 0.7 m goes ahead of other records. A weak tie is also [checked against the other GPS stakes](sparse-surveys.md#a-gps-stake-checks-its-own-tie).

| on seed 7169, at 2a53eed | lowest coverage |
| --- | --- |
| as it was | 86.4% |
| wait only when a mode is seated at a fix | 94.6%: this stake had its mode from its peers, before its first fix |
| wait whenever it moves or gains links, with the other two changes | 98.9% |

To provoke it I took 220 stakes with 15% blocked links. From round 30, every GPS stake and 42% of the rest lose their disks six times, and the GPS stakes then have 70%
loss for 15 rounds. An anchor counts as off by its distance from where the mesh has the stake eight rounds later.

| 30 layouts | anchors sent | over 1 m / 2 m off | usable after round 45 | final median error (m) | lowest coverage after round 45 |
| --- | --- | --- | --- | --- | --- |
| before | 449 | 79 / 20 | 78.8% | 0.67 | 99.1% |
| after | 167 | 15 / 5 | 80.7% | 0.59 | 99.1% |

So bad anchors were common and breaches are not: neither this nor 64 runs of two milder forms broke `honest`, before or after. Some of the anchors still counted as off
differ from the stake's own place on purpose, since a checked anchor may blame another link.

## 9. A GPS stake's twin

**Seen:** one of 24 plain layouts of 2,000 with 20 random receivers broke `honest` in round 5, with no fault. Three stakes claimed under 5 m and were up to 97 m off.

**Cause:** a stake 133 m from a GPS stake had its tag. Where no vector has arrived yet, a stake takes a GPS stake from its own patch if the road there is under 2.5 radio ranges.
The twin's neighbours took the twin. Stakes further on then had two vectors, one of them 130 m wrong, and their roads ruled out the second image. That left one sharp image with nothing to check it.

Both steps are now closed. The road must also be under 1.7 times the distance to the point. And for its first 10 rounds, a stake that knows of a third GPS stake keeps both images until that one's vector comes.
The second rule also covers a first vector that is wrong for any other reason.

On 48 such layouts for 16 rounds, that one included, the misleading stakes went from 4 to none, and the open share from 0.620 to 0.616: a sixteenth of a round for each stake.

## 10. Peers with two modes as witnesses

**Seen:** `benchmarks.refills collisions --seed 114` broke `honest`. Two listeners claimed 5 m and were 13 to 15 m off.

**Cause:** while a jammed crowd refills, few stakes have landmarks. Each of the two rested on two placed peers, one of them through a path 14 m too long, and on two peers with two modes each.
Those made four links, so the blocked one seemed checked. One of them missed by 4 m, but only a peer with one mode could dissent.

A stake that leans on such peers now widens when none of a peer's modes fits. On that seed and the next three, misleading stake-rounds fell from 23 to 8, and seed 114 keeps `honest`. So it is rarer, not gone.
With 6 neighbours, 24 runs kept their usable share (95.9% and 95.8%).

## Still wrong

Surveys with 6 neighbours a stake have [an entry of their own](sparse-surveys.md).

Campaign seed 5131 has a coverage of 81% in round 15, before any fault. One first fix is 3.7 standard deviations out and turns the end of the survey.
I found no fault in the stake there. A spread taken from 16 particles is itself uncertain by 18%, so such draws come more often than a Gaussian's.
