# A gap that frames still cross

**Found by** an independent tester (a model). Open.

The stakes take a link for torn when its frames stop. Where frames carry further than ranging, a gap can end every exchange and no frame.
Then nothing is raised but `gps`, about the receivers on both banks, and the old ranges stay in use.

48 stakes, ranging to 90 m, and the east bank carried off at once. The figures are the gap's square metres that stay clear, of about 14,000.

| frames | gap | central map, 30 rounds on | 60 rounds on | handheld, 96 rounds on |
| --- | --- | --- | --- | --- |
| 90 m | 65 m | 0 | 0 | 0 |
| 120 m | 65 m | 13,835 | 0 | 12,251 |
| 135 m | 70 m | 1,532 | 4,454 | none was clear before |

The cure is to let the lookout count failed exchanges as it counts missed heartbeats. That is not built. A calm link is ranged far less often than it is heard,
so a bar within 30 rounds needs more ranging, and a `ranging_outage` looks the same. `tests/stake/hazard_map/test_short_ranging.py` is the expected failure.
