# A late piece of a far tile never arrived

Entry: new

**Found by** `test_no_news_means_not_clear_and_the_ground_reopens_afterwards`, after other changes had moved the map's grid. A handheld
720 m off had a hole of three quads that a nearer one had not, for a whole edition.

**Cause.** To save bytes, a tile that gained four quads or fewer was no news away from home, so the piece stopped at the first relay.

**Fix.** Any gain is passed on. The rule had saved [6 bytes an hour of 989](map-by-radio.md#cost).

**Tests.** That one, unchanged, and `test_a_far_tile_is_passed_on_if_it_gains_any_clear_ground`, which replaces a test of the old rule.
