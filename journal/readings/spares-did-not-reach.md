# Spares did not reach far enough

Entry: L14, L15

**Found by** `python -m benchmarks.orphans region --seeds 42`, which lost 10 readings, and 15 after other changes.

**Cause.** I expected the second wave, and the single front that all spares must cross. But counting the holders before each wave showed
that the lost readings had never left the first half. A spare's relays are used up by whichever copy arrives first, often over short hops,
so eight did not cross 150 stakes. The median stake held two thirds of the spares, and twice the time changed nothing.

**Fix.** 24 relays. On the two layouts of four that had lost readings, the median stake then holds all, and none is lost.

**Test.** `test_a_lost_stakes_readings_outlive_a_district_of_a_kilometre`.

**Cost.** A lost stake's readings reach up to eight times as many stakes. Each says them twice at most, and its room for them is as before.

## A district wiped at one instant: still open

A wipe of every disk within 25 hops takes the readings. No design survives a wipe of all disks, which `durable` does not exempt either. Short
of that, time and bytes bound the district. Take T rounds between the first copy and the wipe, a district with a radius of n spacings, and
a share f of its stakes lost with full logs. Then f π n² × 2,570 bytes must pass 2 π n stakes, at 98 bytes a round each, so n is at most 0.076 T / f. With
f = 0.1 and the 170 rounds that copying at 22 hours leaves, that is 130 spacings, or about 6 km. For a single lost stake only the hops count, at one
or two a round. So a flood of the whole survey could do better than 25 hops, but every parted link would then cost every stake bytes and room.

`test_a_lost_stakes_readings_outlive_a_district_of_any_size` is expected to fail.
