# Packages by role, in the field's terms

**Problem.** `engines/host` had 48 flat modules and `field` 48. A stake's monitors lay loose beside it, under names that no doc used.

**Choice.** The host has `transport`, `replication`, `idempotency`, `control`, `forkserver` and `emulation`. The field tools have `gis`, `links`, `crevasses`, `zones` and `routing`.
A stake has `integrity`. The import contract orders them all, and the tests follow the same tree.
`client` stays where the docs show it. The receivers' integrity stays in `gnss`, since beacons and kriging import it, and `integrity` lies above the belief.
The one cycle, between a link emulator and its stakes' handles, is now a protocol that the handle declares.

**Check.** `storm-partition-small` gave the same rows of `estimates/`, `traffic/` and `acks/` before and after. No name on a disk or on the air changed.

Older entries use the old names:

| old | new |
| --- | --- |
| `footing`, `castaway`, `lookout` | `integrity/displacement`, `isolation`, `failure_detector` |
| `move_news`, `kept_move`, `kept_jump` | `integrity/move_notice`, `last_move`, `range_bias` |
| `gnss/integrity`, `screen` | `raim`, `fix_gate` |
| `gait`, `lead`, `lever`, `parting`, `separation` | `momentum`, `extrapolation`, `leverage`, `detachment`, `solution_separation` |
| `life`, `hand`, `roads`, `rest` | `incarnation`, `chirality`, `path_lengths`, `duty_cycle` |
| `atlas/`, `Atlas`, `purse` | `hazard_map/`, `Mapper`, `budget` |
| `ledger/copies`, `spares`, `twins`, `Book` | `replicas`, `broadcast_replicas`, `dedup`, `Log` |
| `mirror`, `acks`, `owed`, `homecoming`, `keepers` | `replication/replica`, `commit`, `restore_queue`, `catch_up`, `placement` |
| `keys`, `votes`, `recall`, `meanings` | `idempotency/quorum`, `store`, `catch_up`, `index` |
| `desk`, `dispatch`, `visitors`, `retiring` | `control/server`, `collect`, `handheld`, `retire` |
| `member`, `room`, `rot`, `keeping`, `hatch` | `stake_handle`, `disk_full`, `quarantine`, `saved_data`, `control_socket` |
| `field/crevasses`, `cracks`, `gape`, `breaks`, `torn` | `crevasses/detect`, `line_fit`, `opening_rate`, `sudden`; `zones/broken_links` |
