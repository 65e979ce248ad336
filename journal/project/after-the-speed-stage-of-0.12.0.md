# After the first stage of 0.12.0: speed, and the worst bugs

## Speed

| measure | 0.11.0 | now | target | how it is known |
| --- | --- | --- | --- | --- |
| `frostmark`: the sim's CPU seconds; the whole command | 15,000; over 885 s | 7,390; 291 s | 7,500; 420 s | [one run](../engines/where-the-time-goes-after-compiling.md), on another machine than 0.11.0's |
| the sim's CPU over 0.11.0's, on one machine | 1 | 0.55 to 0.62 | 0.5 | one full-size pair, and [small alternating runs](../engines/a-compiled-twin-of-the-stake.md) |
| the whole command on 4,500 stakes, over 0.11.0's: wall; CPU | 1 | 0.48; 0.47 | | three alternating runs each. A first try on 8,000 stakes cut 0.11.0 off at 300 s, where this took 149 |
| the main job with its check | 42 minutes | 14, with the first build | 20 | one run |
| the sim's cores are busy | 69% | 93 to 99% | 90% | four full-size runs |
| a stake-round in the third month, over the first week | 2.5 | 1.44 | 1.5 | [one season](../engines/a-stakes-cost-grew-with-its-logs.md) |
| a new day 120 of 20,000 stakes: `route`; `briefing`; `map` | 307; 409; 880 | **94; 126;** not timed | 60; 120; 200 | one run each, on a loaded machine |
| among 1,000 hosts: their CPU over their stakes' | 3.1 | **1.86** | 0.5 | [one run](../hosts/a-thousand-hosts-on-sixty-three-machines.md), in which no living host was ousted and all five promises held |
| there, the slowest 1% of `ask`: in calm; as a machine dies | 391; 462 ms | **158; 274** | 50; 100 | the same |
| there, `check` on eight cores | 836 s | **214** | 150 | the same |
| `.ci/run` | 34 minutes | 19; **21 and 26** beside other work | 20 | three runs, on three commits |

## Bugs

Every row that was marked for this stage has a fix, a test and a file in this journal. So have keeper-6, -11, -12 and -15, outside-34 and -35, public-41 and -43, user-15, teams-15, scale-2, -5, -7 and -8, and age-1.

- **teams-3 is fixed only for tapes and lists.** An audit by checksum needs a change to what stakes send.
- **Three scripts no longer set up, and are restated as tests.** Those of keeper-5 and keeper-6 read a key as plain TOML, which is what stopped the first install. That of core-16 enters an older mark over a newer one.
  Copies of keeper-5's and core-16's that allow for this exit with 0.
- **Three independent testers (models) made 13 finds in the fixes and beside them.** Twelve are fixed. The one that is open is that `--planted` is refused after a trial in camp.
  A fourth tried those twelve fixes, and made six more, though it only read the hosts' and the handheld's. Four are fixed, and no tester has tried that. One is a refusal that the changelog names, and one is [open](../faults/a-slow-clock-missed-the-start.md).
- **The first count of marked draws is 83 of 217,** and four other cases. It is the same before and after this stage's changes to the stake. Sixteen of the marks are breaches of `honest` or unsafe handhelds that 0.11.0 has too, and each states its size.
- **48 known issues still have no test.** Most need real-time hosts, an earlier release or a large run.

## What the fixes cost

- Offices must be upgraded before stakes and handhelds. In a fleet that 0.10.0 provisioned, 0.11.0 does not see the newer keys of a rewritten file.
- A quiet host's logs grow about 2.5 times as fast. Real stakes' processes take about 2.5% more CPU, to stay within their memory.
- The scoreboard's `clock-day` fell from 0.884 to 0.882. Only five of its cases were run.
- A long sim needs a C compiler for its gain, 115 s once, and more memory: 32 GB for the main job, where it took 25.

## What to do first

1. The rest of the unsafe ground: hazards on slabs that slid or turned, handhelds' necks, and the slots of the `gps` alarm, severed links and the last move, which still read as empty when they are damaged.
2. The sixteen marked breaches, whose causes are traced. `no-leap-beside-a-stranger.patch` mends two of them, and came too late to be weighed. The attempts at the other 14 only shorten them.
   Another draw of one test leaves a sound stake 94 m off with a reach of 51 m. That is among the known issues, and is not traced.
3. Teams saw 0.20 of the clear way ahead in the main job on seed 97622, and `recovery` broke again. A whole run now takes a quarter of an hour, so both can be traced.
4. Leads from the testers, by reading: `PatientDisk` may commit a stale state over a newer one, since `severed_links` and `failure_detector` remember only writes that succeeded. A disk that is set aside is not noted until the next wake.
   A host's inherited clearing of an alarm may pass for a true one. Slides of under 5 m log no place. A takeover among loaded hosts once took 37 s.
   `upkeep --fleet` numbers an unnumbered table without the check that `stake --write` makes. Three never-heard stakes side by side can lose their bars in `ground.json`. `2027-01-01_00.30Z` and the zone `+05.30` still lose their minutes.
   `readings` of 1,000 hosts took 798 s, where it took 477.
