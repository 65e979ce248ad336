# Listing a gap took bars away from its tip

Entry: new

**Found by** [the campaign](../checking/three-maps-against-true-gaps.md): `python -m benchmarks.gaps --tempo hours --seed 203 --seeds 1`. A route could cross the last 3 m of the gap behind a slab.

**Cause.** A stepped link was left to a listed crevasse whose ground covered it. But that ground includes a band only 6 m wide along each such link, so the link's own bar, of 72 m, was dropped for that band.

**Fix.** The link's middle must also lie 0.2 radio ranges inside.

**Test.** `test_a_crevasse_whose_strip_only_just_holds_its_links_takes_away_none_of_their_bars`.
