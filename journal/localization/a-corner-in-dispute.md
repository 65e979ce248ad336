# A corner in dispute

Entry: H17, R11

**Found by** the test suite, after a redraw of `thin-dent`. A corner of a thin grid was turned, and one stake was usable and 12 m off for 59 rounds.

**Cause.** Five paths of 5 to 12 m lie close together there. Three of them fit, and sound links are blamed in their place. The stake's own six links all fit, and its image is 9 m off too.
The only sign near by is a peer with two of its six links blamed.

**Fix.** A stake with eight peers or fewer now allows for such a peer being one noticed path off, by the share with which it would follow (`bp/dispute.py`). Nobody misleads, and the worst coverage rose from 92.9% to 97.4%.
The corner is still turned: this widens it, and does not find the right links.

**Evidence.** It is thin. In that survey 27% of the sharp stakes beside such a peer were outside their regions, and 2% of the others. In 20 fresh grids, 2% of the sharp stakes had such a peer, and were no worse than the rest.

**Cost.** Five thin grids had an open share of 0.687, against 0.710 some commits earlier.

**That was not enough.** After [a later redraw](../project/what-a-partial-list-redrew.md) the same stake misleads again, for 14 rounds: it claims 4.6 m and is 13 m off. Its six links fit, its image is 9 m off too,
and in the rounds that I looked at, no peer's patch blames a link. Six fresh draws of the layout hold, with nobody misleading.

Once proven receivers no longer waited on thin ground, it [broke `honest`](../receivers/marks.md#what-it-uncovered) in 2 of 4 draws.

## The doubt belongs in the links

I drew the true excess and the residual of every link round that stake. The disputed stakes were two hops from it, and a rule about peers reaches one. Worse, their remaining links, which held the long paths, still pulled at full weight. That is what kept the corner turned.

Now every link of a stake that has blamed two of its few has the variance of a mean blocked path, at both ends. It pulls a twentieth as hard, and carries that error in every world, so the particles take the doubt as far as the mesh would take the error. The rule about peers is deleted.

| misleading stake-rounds in draws of `thin-dent` | 0 | 1 | 2 | 3 | open share of draw 0 |
| --- | --- | --- | --- | --- | --- |
| before | 45 | 16 | 0 | 0 | 0.536 |
| links in dispute | 6 | 2 | | | 0.571 |
| and a young mode on thin ground holds two deviations of its image | 0 | 0 | 0 | 0 | 0.547 |
| as landed, with quick first wakes too | 0 | 0 | 0 | 0 | 0.588 |

- **The corner now straightens.** That stake's error falls from 13 m to 6.5 m in two hours, where it stayed at 10 m.
- **The six that were left** were all in the place's first eight rounds. Particles start from the image's nominal part, and the whole image said 4.5 m. So for 20 rounds the region holds that too.
- **A wrong first version** counted those links in the misfit. Their large variance made all others seem to fit well, and regions round them shrank. On five rough grids it had 238 rows that were usable and outside, against 180 once they are left out.

I then ran eight fresh grids of 130 stakes for an hour, with 15% of paths blocked by 4 m where the sheet says 5% by 3 m. Nobody misled in either version.

| | open share | worst coverage | usable and outside | usable and over 7 m off |
| --- | --- | --- | --- | --- |
| the rule about peers | 0.328 | 0.954 | 96 | 6 |
| links in dispute | 0.345 | 0.946 | 206 | 0 |

So the large errors go, and more rows lie just outside: 1% of the usable ones, on ground that is far rougher than its sheet. That is a cost of deleting the old rule.

The floor of `loose-modes-stay-loose.patch`, which held this case by closing all thin ground, is not needed.

**Tests.** `doubts_its_link_to_a_peer`, and `thin-dent` in `test_awkward_ground.py`.
