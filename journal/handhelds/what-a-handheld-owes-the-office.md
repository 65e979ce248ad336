# What a handheld can know of the office's list

Entry: R36

**Problem.** The office pools links, and lists some slow crevasses from 0.2 m of width. [One stake's links](the-office-reopens-rough-ice.md#what-is-left-of-r36) show them from about 0.5 m. Two things are wanted: that no handheld shows ground that the office has listed, and that clearance needs no office.

**No design has both.** Take a crevasse of 0.3 m, and a handheld that has had nothing from the office since some time. In one history the office lists the crevasse, and its word is lost. In the other the office or its gateway has failed, and the ice only flows unevenly, by as much.
The handheld hears the same from the stakes near it, to within their noise. It must show that ground in the second history, or clearance needs an office. So it shows it in the first.
The one way out is to close the ground in both. That is `needs_office`, and it leaves a team without any map four days after its office fails, to keep it off a crack that is under 0.5 m wide. It stays off by default.

| option | what it would do |
| --- | --- |
| `provision` sets `needs_office` wherever there is a gateway | Clearance then needs an office in just the fleets that may lose one. Until its next file, the handheld still shows what was listed since the last. |
| The gateway floods the office's bars | It would shorten that wait while the uplink works, but cannot end it. Not built, and the contract forbids it: a gateway reads receipts and signed settings, and nothing else comes down. |
| Stakes doubt smaller changes | At 0.3 m they doubt a third of sound, rough ice by day 10, and still leave 1 of 320 single gaps of 0.5 m partly clear. That is `needs_office` by degrees. |

I first listed this among the limits of any design. A second reader (a model) refused that, since closing the ground is a design, and needing no office is a decision. So it stays a known issue.

**Looked at again,** after another reader asked for `needs_office` with the bars by radio. I built nothing, for these reasons.

- Each half of that design breaks something that is fixed: the first the decision that clearance needs no office, and the second the contract's gateway.
- Pooling links among the stakes, as the office does, is the one design that keeps both. It would narrow the band, but not end it. The office also lists crevasses from taped ranges and from the readings of wiped and dead stakes, and no living stake has those.
- Doubting each link from 0.2 m would be under three errors of its change. The row for 0.3 m above already withholds a third to two thirds of sound, rough ice by day 10 from a team with no file.
- The contract calls a handheld unsafe for unusable stakes and missed regions on its ground. It compares a handheld with the field tools only in the ahead share, which counts ground that is withheld. No promise says that it bars all that the office lists.

So it is no limit of every design, and I do not claim that. It is what the decision costs, and only reversing the decision removes it.

**What does hold.** A handheld shows no ground that the newest file which it has had bars, and one without a file keeps the radio's promise of 0.5 m.
The first was not quite so: copying an older file, or the one from `provision`, over a newer one took its bars away without a word. The handheld now keeps them, across restarts too, and warns. That closes no ground which the newest file leaves open, unless the older one barred it.

**Tests.** `test_an_older_file_takes_no_listed_crevasse_away_even_after_a_restart`; and as before, `test_a_handheld_bars_a_slow_crevasse_by_the_time_it_is_30_cm_wide` and `test_from_the_third_day_it_asks_for_the_offices_file_and_can_be_set_to_need_it`.
