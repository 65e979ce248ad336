# A replacement took no notice

Entry: public-28

**Found by** an independent tester (a model). A stake from `stake --write` ignored a change of the speed bound in silence, and its neighbours then dropped its frames.

**Cause.** Only `provision` added `office_key`. `--write` also took the bound from the fleet's scenario, which a notice may have raised.

**Fix.** It copies all shared keys from a provisioned file beside the scenario. A fleet's scenario is marked, and is refused without those files. A stake without the key reports any notice that it is given.

**Test:** the three on replacements and the office's key in `tests/fleet/test_settings.py`.
