# Journal

Each entry is one design decision or one cause of bugs, with the options' numbers and what failed.
Its figures and names are those of its day; [docs/](../docs) has today's. `index.py` writes this page.

## Key decisions

These twenty shaped today's design. Read them in this order.

- [The main job and its target](project/main-job.md). The open share is the one number, and counts only if every promise holds.
- [Textbook NBP is not enough](localization/textbook-nbp-is-not-enough.md). Belief propagation cannot start from a few receivers, so geometry goes first.
- [Cold start: local frames, against path distances](localization/local-frames-against-path-distances.md). A first place comes from chained local maps.
- [Aligned particles, against reweighted BP and covariance intersection](localization/aligned-particles-against-reweighting-and-intersection.md). Particles share noise, so loops add no confidence.
- [A floating mesh, and how hard to push it](localization/floating-mesh-and-momentum.md). The mesh holds only the shape, so ice that drifts evenly costs no messages.
- [One log-odds for mirrors](localization/mirror-log-odds.md). Evidence for one side travels under its source's name, and counts once.
- [One error model in place of 28 rules](localization/one-error-model.md). A region is a sum of named errors.
- [Slack in a silence](faults/slack-in-a-silence.md). A silent region uses up its margin before it grows.
- [A mark checks each receiver](receivers/marks.md). The crew's own fix is the one witness that receivers do not share.
- [Only a stake's own ranges or fixes restart it](faults/only-its-own-ranges-restart-a-stake.md). A neighbour's word can close ground, but is never evidence.
- [One table of priorities shares the bytes](radio/one-table-of-priorities.md). One scheduler spends all bytes, and each service has a guaranteed share.
- [A closed backbone](radio/a-closed-backbone.md). In a crowd, only a few stakes speak for the rest.
- [Radios that sleep](engines/radios-that-sleep.md). Neighbours share short windows in which to listen.
- [Ground stayed clear until a detector recognised a crevasse](crevasses/close-on-evidence.md). Ground closes before a crevasse is recognised.
- [Bookings and sweeps](handhelds/bookings-and-sweeps.md). A handheld shows only fresh good news, so silence closes ground.
- [The office hears by sweeps](office/the-sweep.md). Words merge on their way to a gateway, and only changes travel whole.
- [The receiver acknowledges](readings/who-acknowledges.md). A reading counts once it is on two disks.
- [One key, one reading, with no coordinator](hosts/keys-across-hosts.md). Most of five machines grant each key.
- [A table of cases, and rates for the tests that luck decides](project/a-table-of-cases-and-rates.md). Tests judge the record, and a draw changes only their luck.
- [Limits of any design, and what holds in their place](project/limits-of-any-design.md). A harm is a bug unless no design could avoid it.

## Targets, structure and testing

- [A mark excused a breach of any size](project/a-mark-excused-a-breach-of-any-size.md)
- [A rate excused broken promises, so each draw is now a test](project/a-rate-excused-broken-promises.md)
- [A second reading of the strict draws, and of every other changed test](project/a-second-reading-of-the-strict-draws.md)
- [A table of cases, and rates for the tests that luck decides](project/a-table-of-cases-and-rates.md)
- [A test judged a handheld while its hosts stopped](project/a-test-judged-a-handheld-while-its-hosts-stopped.md)
- [After a second whole run of the main job](project/after-a-second-whole-run.md)
- [After the first stage of 0.12.0: speed, and the worst bugs](project/after-the-speed-stage-of-0.12.0.md)
- [Clocks that wait](project/clocks-that-wait.md)
- [Five tests that two redraws broke](project/what-a-partial-list-redrew.md)
- [Four tests that the redraw of format 8 left failing](project/what-format-8-redrew.md)
- [Limits of any design, and what holds in their place](project/limits-of-any-design.md)
- [Limits that a second reader agreed to, and two more arguments](project/agreed-limits-and-two-more.md)
- [Open bugs, and their tests](project/open-bugs-and-their-tests.md)
- [Packages by role, in the field's terms](project/regrouping.md)
- [Real devices that run in turns](project/devices-that-run-in-turns.md)
- [Realistic defaults](project/realistic-defaults.md)
- [Regions that nothing can check](project/regions-that-nothing-can-check.md)
- [Role packages, and a cache keyed on the whole package](project/role-packages-and-the-kernel-cache.md)
- [SciPy 1.15.0's median filter spoiled the heap](project/scipys-filter-spoiled-the-heap.md)
- [Tests of hosts, under pauses](project/tests-of-hosts-under-pauses.md)
- [Tests that a busy machine cannot fail](project/steady-tests.md)
- [Tests that passed at 0.7.0, and now fail](project/what-wider-regions-broke.md)
- [Tests that the wider regions and their redraws broke](project/what-a-strips-bend-redrew.md)
- [Tests that were narrowed after they failed](project/narrowed-tests.md)
- [The clients' tests failed when their host stalled](project/clients-tests-and-stalls.md)
- [The figures of 0.11.0, and what is left](project/figures-of-0.11.0.md)
- [The figures of release 0.6.0 and before](project/figures-of-0.6.0.md)
- [The figures of releases 0.7.0 and 0.8.0](project/figures-of-0.7.0-and-0.8.0.md)
- [The floors of the open share](project/the-floors-of-the-open-share.md)
- [The main job and its target](project/main-job.md)
- [The scoreboard](project/the-scoreboard.md)
- [The visitor's test tried again until it had ground](project/a-visitor-that-tried-again.md)
- [Two faults that only the full survey showed](project/what-only-the-full-survey-showed.md)
- [Two faults under the libraries' lowest versions](project/faults-under-the-lowest-versions.md)
- [What bookings, sweeps and findings gained, cost and left](project/after-bookings-and-sweeps.md)
- [What removing the causes of 0.10.0's bugs gained, cost and left](project/after-the-causes-of-0.10.0s-bugs.md)
- [What the first fixes since 0.9.0 cost in CPU](project/cpu-of-the-fixes-since-0.9.0.md)
- [What the fixes after 0.9.0 cost](project/what-the-fixes-after-0.9.0-cost.md)
- [What the fixes cost against 0.7.0](project/what-the-fixes-cost.md)
- [What the scheduler, the sprint and the backbone gained, cost and left](project/after-the-scheduler-and-the-sprint.md)
- [Where the suite's time goes](project/where-the-suites-time-goes.md)

## Belief propagation, the cold start and regions

- [A baseline swings on an arc](localization/a-baseline-swings-on-an-arc.md)
- [A corner in dispute](localization/a-corner-in-dispute.md)
- [A dense net errs as one body, and so does any district](localization/a-dense-net-errs-as-one.md)
- [A floating mesh, and how hard to push it](localization/floating-mesh-and-momentum.md)
- [A folded district falls just under 90% coverage](localization/a-folded-district-falls-under-90-percent.md)
- [A GPS stake that no patch holds](localization/outposts.md)
- [A moat around a wide net](localization/a-moat-around-a-wide-net.md)
- [A narrow traverse bends out of its regions](localization/a-traverse-bends.md)
- [A neck in a crowd](localization/a-neck-in-a-crowd.md)
- [A patient patch stays a source](localization/a-patient-patch-stays-a-source.md)
- [A span's bend has two witnesses](localization/a-spans-bend-has-two-witnesses.md)
- [A sprint to the first map](localization/a-sprint-to-the-first-map.md)
- [A spur that would not fall quiet](localization/a-spur-that-would-not-fall-quiet.md)
- [A stake that was replanted in the first round trusted its stored links](localization/replanted-in-the-first-round.md)
- [A wiped district took its mirror image](localization/a-mirror-behind-unranged-stakes.md)
- [Aligned particles, against reweighted BP and covariance intersection](localization/aligned-particles-against-reweighting-and-intersection.md)
- [An obstacle at a neck, and loose places near a move](localization/an-obstacle-at-a-neck.md)
- [An obstacle that leaves no sign](localization/an-obstacle-that-leaves-no-sign.md)
- [An unchecked image lay beyond its road](localization/an-image-beyond-its-road.md)
- [Beyond the anchors](localization/beyond-the-anchors.md)
- [Cold start: local frames, against path distances](localization/local-frames-against-path-distances.md)
- [Count each doubt once](localization/each-doubt-once.md)
- [Eight ways to be confidently wrong](localization/false-confidence-traced.md)
- [Errors that nothing checks, and places at first sight](localization/errors-that-nothing-checks.md)
- [Following the shear](localization/following-the-shear.md)
- [Four stakes that a move left on a neck](localization/four-stakes-left-on-a-neck.md)
- [Long ranges, a folded GPS stake and late stakes in a strip](localization/strip-honesty.md)
- [Mirrors behind a neck](localization/mirrors-behind-a-neck.md)
- [Old rows of a field log](localization/old-rows-of-a-field-log.md)
- [One error model in place of 28 rules](localization/one-error-model.md)
- [One log-odds for mirrors](localization/mirror-log-odds.md)
- [Pairs that a log leaves out](localization/pairs-that-a-log-leaves-out.md)
- [Patches with the wrong layout](localization/patches-with-the-wrong-layout.md)
- [Shear, seen from the place](localization/shear-seen-from-the-place.md)
- [Six neighbours a stake](localization/sparse-surveys.md)
- [Sixteen particles misjudge their own variance](localization/steadying-the-variance.md)
- [Slack given back](localization/slack-given-back.md)
- [Stale links in a partial log](localization/stale-links-in-a-partial-log.md)
- [Steep links](localization/steep-links.md)
- [Terms and modes that outlived a fold](localization/terms-that-outlived-a-fold.md)
- [Textbook NBP is not enough](localization/textbook-nbp-is-not-enough.md)
- [The bias term shrinks as fixes are averaged](localization/a-bias-that-shrinks.md)
- [The defence against loops, off and on](localization/defence-against-loops.md)
- [The defence against mirrors, off and on](localization/defence-against-mirrors.md)
- [The tail of the regions, and a storm's scar](localization/the-tail-of-the-regions.md)
- [Thin ground has several causes](localization/thin-ground-has-several-causes.md)
- [Thin ground is closed by its error](localization/thin-ground-is-closed-by-its-error.md)
- [Two baselines on a scarce radio](localization/two-baselines-on-a-scarce-radio.md)
- [Two long paths that agree](localization/two-long-paths-that-agree.md)
- [Two rows a few metres apart](localization/two-rows-a-few-metres-apart.md)
- [Vectors far from GPS, and the width that no stake knows](localization/vectors-far-from-gps.md)
- [What a belief is on air: particles against Gaussians, per bit](localization/particles-against-gaussians-per-bit.md)
- [What a region must hold, and how far each row can go](localization/what-a-region-must-hold.md)
- [What closes the stakes on hard ground](localization/what-closes-hard-ground.md)
- [What the particles did not know](localization/honest-regions.md)
- [Which guards protect something](localization/which-guards-protect-something.md)
- [Why a livelier mesh gains so little](localization/a-livelier-mesh.md)

## GPS receivers

- [A crew enters a mark at the stake](receivers/entering-a-mark.md)
- [A damaged slot freed a receiver that no mark had proven](receivers/a-damaged-slot-freed-a-receiver.md)
- [A dispute lapsed, and did not spread](receivers/a-dispute-lapsed.md)
- [A doubt that no record held](receivers/a-doubt-that-no-record-held.md)
- [A faint miss of the mark](receivers/a-faint-miss-of-the-mark.md)
- [A first fix is believed unchecked](receivers/a-first-fix-is-believed-unchecked.md)
- [A first map waits for word, in a survey of any size](receivers/a-first-map-waits-for-word.md)
- [A folded baseline passed for an offset between proven receivers](receivers/a-folded-baseline-passed-for-an-offset.md)
- [A group that is moved with silent receivers](receivers/moved-with-silent-receivers.md)
- [A halt outruns its claim](receivers/a-halt-outruns-its-claim.md)
- [A kink between receivers](receivers/a-kink-between-receivers.md)
- [A late receiver's beacon starved](receivers/a-late-receivers-beacon-starved.md)
- [A mark checks each receiver](receivers/marks.md)
- [A new fleet uses no receiver that a mark has never proven](receivers/a-new-fleet-uses-no-unmarked-receiver.md)
- [A new stake used a receiver that no mark had proven](receivers/a-new-stake-passed-for-a-wiped-one.md)
- [A receiver needs a witness](receivers/a-receiver-needs-a-witness.md)
- [A receiver resumed from its own echo](receivers/a-receiver-resumed-from-its-own-echo.md)
- [A receiver that vouched for nothing](receivers/a-receiver-that-vouched-for-nothing.md)
- [A restart acquitted a receiver](receivers/a-restart-acquitted-a-receiver.md)
- [A restarted stake cleared the alarm about a receiver that was still 300 m off](receivers/a-suspect-receiver-was-cleared.md)
- [A small survey that turns round its last receiver](receivers/turning-round-one-receiver.md)
- [A test passes receivers only if it could have failed them](receivers/a-test-must-have-had-power.md)
- [A vague partner](receivers/a-vague-partner.md)
- [A wrong receiver among three or four](receivers/protection-levels.md)
- [All receivers locked out](receivers/all-receivers-locked-out.md)
- [An older mark replaced a newer one](receivers/an-older-mark-replaced-a-newer.md)
- [Baselines are sharper than they say, and three receivers still stay closed](receivers/baselines-are-sharper-than-they-say.md)
- [Doubting a receiver](receivers/receiver-integrity.md)
- [Few proven receivers need no doubt](receivers/few-proven-receivers.md)
- [Garbled baselines crashed a GPS stake](receivers/a-verdict-that-was-no-number.md)
- [GPS errors that last for hours](receivers/slow-gps-errors.md)
- [Holding a receiver's doubt as a bound gains nothing](receivers/a-receivers-doubt-as-a-bound.md)
- [How GPS corrections blend with the mesh](receivers/blending-gps-with-the-mesh.md)
- [One folded baseline held the whole survey](receivers/one-folded-baseline-held-the-survey.md)
- [One witness sees only a length](receivers/one-witness-sees-only-a-length.md)
- [One wrong receiver among few](receivers/one-wrong-receiver-among-few.md)
- [Receivers on still banks](receivers/receivers-on-still-banks.md)
- [Receivers on two links, and the mesh's word on a fix](receivers/receivers-on-two-links.md)
- [Receivers that cannot be ranged](receivers/receivers-that-cannot-be-ranged.md)
- [Receivers that jumped together acquitted each other](receivers/jumped-receivers-acquitted-each-other.md)
- [Regions hold what no test has excluded](receivers/regions-hold-what-no-test-has-excluded.md)
- [Sentences that a real stake wrongly believed](receivers/sentences-that-were-believed.md)
- [Silence acquitted a receiver](receivers/silence-acquitted-a-receiver.md)
- [The default GPS error, against real stations](receivers/the-default-error-against-real-stations.md)
- [The mesh as a witness to a fix](receivers/the-mesh-as-a-witness.md)
- [The receivers' shared error moved the whole survey](receivers/a-shared-error-moved-the-whole-survey.md)
- [Two hints of a shared offset close their districts](receivers/hints-of-a-shared-offset.md)
- [Two of three receivers stay in doubt](receivers/two-of-three-receivers-stay-in-doubt.md)
- [What lost fixes leave behind](receivers/scars-and-speed-after-a-gap.md)
- [Word of a dispute reaches the whole survey](receivers/word-of-a-dispute.md)

## Storms, restarts, moves and faulty radios

- [A `cut` ended with no evidence about its link](faults/cuts-that-ended-without-evidence.md)
- [A block beyond a gap that frames still cross took its old place again](faults/a-gap-that-frames-still-cross.md)
- [A block that is carried off waits for proof](faults/a-carried-block-waits-for-proof.md)
- [A block that rifts away leaves its regions](faults/a-block-that-rifts-away.md)
- [A checkpoint under a new box](faults/a-checkpoint-under-a-new-box.md)
- [A district of long radios](faults/a-district-of-long-radios.md)
- [A false `lost` after a replanting, and false `cut` alarms](faults/three-false-alarms-of-silence.md)
- [A faster mesh, and what `recovery` is made of](faults/pace-and-recovery.md)
- [A flat battery beside biased links](faults/a-flat-battery-beside-biased-links.md)
- [A flood of bars silenced the stakes that carried it](faults/a-flood-of-bars-silenced-stakes.md)
- [A group carried out of earshot](faults/a-group-carried-out-of-earshot.md)
- [A heading that was measured elsewhere](faults/a-borrowed-heading.md)
- [A lag is no chance error](faults/a-lag-is-no-chance-error.md)
- [A last row on ice that is too fast](faults/a-last-row-on-fast-ice.md)
- [A lean in a silence](faults/a-lean-in-a-silence.md)
- [A lone move passed for a group's](faults/a-lone-move-passed-for-a-group.md)
- [A move between two askings of a log](faults/a-move-between-a-logs-askings.md)
- [A moved group's old baselines](faults/a-moved-groups-old-baselines.md)
- [A narrow gap restarted its banks](faults/a-narrow-gap-restarted-its-banks.md)
- [A pose from before a move](faults/a-pose-from-before-a-move.md)
- [A relay that had lost its patch](faults/a-relay-that-lost-its-patch.md)
- [A replanted group took its old place again](faults/a-group-back-in-its-old-place.md)
- [A replanted group took its old place back](faults/a-replanted-rim-carried-its-old-place.md)
- [A replanted stake called its old neighbours lost](faults/lost-after-a-replanting.md)
- [A restart forgot a faulty radio](faults/a-restart-forgot-a-faulty-radio.md)
- [A restart forgot a vanished neighbour](faults/restart-forgot-a-vanished-neighbour.md)
- [A restart in a replayed log](faults/a-restart-in-a-replayed-log.md)
- [A restart kept a radio's recovery as its fault](faults/a-restart-kept-the-end-of-a-fault.md)
- [A restart waits for the next fix](faults/a-restart-waits-for-the-next-fix.md)
- [A restarted mesh drifts ahead of its tie points](faults/a-restarted-crowd-drifts.md)
- [A restarted peer accuses nobody](faults/a-restarted-peer-accuses-nobody.md)
- [A roll call tells an outage of GPS from a cut](faults/a-roll-call-of-gps-stakes.md)
- [A slip too small to be a move](faults/a-slip-too-small-to-be-a-move.md)
- [A slip while the stakes were off](faults/a-slip-while-switched-off.md)
- [A slow clock missed the survey's start](faults/a-slow-clock-missed-the-start.md)
- [A stake that vanished beside long-dead ones was never `lost`](faults/lost-beside-the-long-dead.md)
- [A stake that was put back raised no `moved` alarm](faults/a-stake-that-was-put-back.md)
- [A storm passed for a cut](faults/a-storm-passed-for-a-cut.md)
- [A stranger's old list folded a sound stake's patch](faults/a-strangers-list-folded-a-sound-patch.md)
- [A survey that was moved whole blamed all its receivers](faults/a-survey-that-is-moved-whole.md)
- [A suspicion must not spread](faults/a-suspicion-must-not-spread.md)
- [A timer, not evidence, ended the doubt after a slip](faults/a-timer-ended-a-slip.md)
- [Altitudes that grow stale](faults/stale-altitudes.md)
- [An old range list outlived a move](faults/an-old-list-outlived-a-move.md)
- [Baselines from before a partition](faults/baselines-from-before-a-partition.md)
- [Bytes in the second hour after a storm](faults/bytes-in-the-second-hour-after-a-storm.md)
- [Doubt that only links can clear](faults/doubt-that-only-links-clear.md)
- [False `moved` alarms](faults/false-moved-alarms.md)
- [False alarms](faults/false-alarms.md)
- [Groups that are moved outwards](faults/groups-that-are-moved-outwards.md)
- [Growth before the ice's speed is known](faults/growth-before-the-speed-is-known.md)
- [Heavy loss closed districts because their news was scarce](faults/news-was-too-scarce-under-heavy-loss.md)
- [How long to hold a slip, and what is none](faults/how-long-to-hold-a-slip.md)
- [Ice that outruns its speed bound](faults/ice-that-outruns-its-bound.md)
- [Ice that sinks where it lies](faults/ice-that-sinks.md)
- [It takes a quorum of anchors to show an outage](faults/a-quorum-of-anchors.md)
- [Live altimeters by default](faults/live-altimeters-by-default.md)
- [Naming a move without a new place](faults/a-move-without-a-new-place.md)
- [New links put off the watch on the old ones](faults/new-links-put-off-the-watch.md)
- [No roll call: in an outage of GPS, a lost link closes both sides](faults/no-roll-call.md)
- [No sprint after a storm](faults/no-sprint-after-a-storm.md)
- [One move restarts a logged survey](faults/one-move-restarts-a-logged-survey.md)
- [One stake's shift names the rest of its group](faults/a-shift-names-its-companions.md)
- [One wild range raised `moved`](faults/one-wild-range-raised-moved.md)
- [Only a stake's own ranges or fixes restart it](faults/only-its-own-ranges-restart-a-stake.md)
- [Radios that come right](faults/radios-that-come-right.md)
- [Reach stayed high after a long storm](faults/reach-after-a-long-storm.md)
- [Recovery is still missed](faults/recovery-is-still-missed.md)
- [Regions tighten in a partition with short rounds](faults/tightening-in-a-partition-with-short-rounds.md)
- [Reopening after a storm](faults/reopening-after-a-storm.md)
- [Slack in a silence](faults/slack-in-a-silence.md)
- [Sound links were called cut](faults/sound-links-that-were-called-cut.md)
- [Stakes that are moved, and stakes that restart](faults/moved-stakes.md)
- [Telling a lost stake from a dead link or a storm](faults/lost-stakes.md)
- [The defences against storms, off and on](faults/defence-against-storms.md)
- [The new place names a move](faults/the-new-place-names-a-move.md)
- [Time out of contact is no evidence](faults/time-out-of-contact-is-no-evidence.md)
- [Tracks that believe the bound, and jumps that pass for a speed](faults/tracks-that-believe-the-bound.md)
- [Two meshes that meet](faults/two-meshes-that-meet.md)
- [What a replanted pair left behind, and why a spur turned](faults/what-a-replanted-pair-left-behind.md)
- [What a stake remembers over a restart](faults/restarts.md)

## The radio and its budget

- [A byte budget that needs no disk](radio/budget-without-a-disk.md)
- [A byte that cost a link](radio/a-byte-that-cost-a-link.md)
- [A closed backbone](radio/a-closed-backbone.md)
- [A crowd's checks used up its hubs' answers](radio/a-storm-of-answers.md)
- [A jammed crowd starved itself](radio/a-jammed-crowd-starved-itself.md)
- [A net on batteries, and listeners that never opened](radio/a-net-on-batteries.md)
- [A newcomer on shared air](radio/a-newcomer-on-shared-air.md)
- [A plain restart closed a crowd for 70 to 90 rounds](radio/a-restart-hushed-a-crowd.md)
- [A recorded frame passed 29 hours later](radio/a-recording-passed-a-day-later.md)
- [A second roll call kept a wiped crowd quiet](radio/a-second-roll-call.md)
- [A silence that fed itself](radio/silence-that-fed-itself.md)
- [A wiped crowd kept quiet over idle air](radio/a-hush-over-idle-air.md)
- [Frames in other units passed the checksum](radio/frames-in-other-units.md)
- [Handhelds starved the survey, so services now have shares](radio/handhelds-starved-the-survey.md)
- [Links that cannot be ranged](radio/links-that-cannot-be-ranged.md)
- [On shared air, a cold start is short of bytes and not of wakes](radio/a-cold-start-is-short-of-bytes.md)
- [One flood, with an urgent class](radio/one-flood.md)
- [One table of priorities shares the bytes](radio/one-table-of-priorities.md)
- [One transmitter, which cannot pass the budget](radio/one-transmitter.md)
- [Peers beside a dense net](radio/peers-beside-a-dense-net.md)
- [Peers that can be ranged](radio/peers-that-can-be-ranged.md)
- [Quiet neighbours waited for each other](radio/quiet-neighbours.md)
- [Real stakes take no head start](radio/real-stakes-take-no-head-start.md)
- [Sifting a crowd delayed a new peer](radio/sifting-delayed-a-peer.md)
- [Stakes round each gateway took themselves to be adrift](radio/adrift-round-each-gateway.md)
- [Stakes that expect collisions](radio/stakes-that-expect-collisions.md)
- [Steps are what the first hour lacks](radio/steps-are-what-the-first-hour-lacks.md)
- [Taking turns](radio/taking-turns.md)
- [The far end pays for its answers](radio/answers-have-a-cost.md)
- [The head start rests on the word of planting](radio/the-head-start-rests-on-the-word-of-planting.md)
- [The ice carried a survey off the grid of places on air](radio/drift-off-the-grid.md)
- [Twin tags two hops apart](radio/twin-tags-two-hops-apart.md)
- [Two sleeping groups stayed deaf to each other](radio/sleeping-groups-never-met.md)
- [Two surveys on one channel, and twins of 27 bits](radio/surveys-on-one-channel.md)
- [Two swapped counts silenced a stake](radio/swapped-counts-silenced-a-stake.md)
- [When a belief is worth sending](radio/censoring-rules.md)
- [Where a real radio loses ground](radio/where-a-real-radio-loses-ground.md)
- [Why a survey on a real radio never rested](radio/why-a-survey-never-rested.md)
- [With hourly rounds, turns only moved earlier](radio/turns-piled-up-in-long-rounds.md)

## Clocks

- [A clock set back across a restart left the age too low](clocks/age-after-a-hidden-step.md)
- [A clock that was 29 hours off passed for right](clocks/a-clock-that-is-whole-turns-off.md)
- [A clock whole turns behind passed for right](clocks/the-checksum-counts-the-turns.md)
- [A radio's queue dragged the survey's time](clocks/queued-frames-dragged-the-time.md)
- [A recorded claim won at a lone boot](clocks/a-recorded-claim-won.md)
- [A restart's age allows for any downtime](clocks/the-age-allows-for-any-downtime.md)
- [A step back to after the last entry went unseen](clocks/the-last-wake-is-noted.md)
- [A vigil from the first rounds](clocks/a-vigil-from-the-first-rounds.md)
- [A vigil until the proof](clocks/a-vigil-until-the-proof.md)
- [A waiting submission was dated by a wrong clock](clocks/submissions-dated-by-a-wrong-clock.md)
- [A wiped stake that was a turn ahead came back late](clocks/a-wiped-stake-that-was-a-turn-ahead-came-back-late.md)
- [A wrong clock with a lost disk](clocks/lost-disk-and-wrong-clock.md)
- [Age between rare fixes](clocks/age-between-rare-fixes.md)
- [An epoch catches up](clocks/an-epoch-catches-up.md)
- [Clocks that were wrong alike dated a survey for good](clocks/receivers-overrule-clocks.md)
- [Evidence that an unproven clock dated](clocks/evidence-that-an-unproven-clock-dated.md)
- [Guessed times outvoted sound clocks](clocks/guesses-outvoted-sound-clocks.md)
- [No reading before the time is proved](clocks/no-reading-before-the-time-is-proved.md)
- [One time that never jumps](clocks/survey-time.md)
- [Stakes switched on early misdated the survey](clocks/switched-on-before-the-start.md)
- [The first stake's wrong clock dated the whole survey](clocks/one-wrong-clock-dated-the-survey.md)
- [Waits that were counted in rounds](clocks/waits-counted-in-rounds.md)
- [With drifting clocks, a plain silence broke `widening`](clocks/drift-was-taken-back.md)

## Readings, and stakes' disks

- [`readings` listed a refused submission from a backup](readings/a-backup-listed-a-refused-submission.md)
- [A backup was copied over a running disk](readings/a-backup-copied-over-a-running-disk.md)
- [A card that spoilt more than a block took synced readings](readings/a-card-spoilt-more-than-a-block.md)
- [A commit whose sync failed came back](readings/failed-syncs.md)
- [A cursor without memory](readings/a-cursor-without-memory.md)
- [A dead stake's readings had one copy for 22 hours](readings/a-dead-stakes-readings-had-one-copy.md)
- [A dense crowd on a slow channel lost readings to old disks and a wipe](readings/old-disks-on-a-slow-channel.md)
- [A disk that was lost in the first round was never refilled](readings/a-disk-lost-in-the-first-round.md)
- [A disk's slots had no checksum](readings/slots-had-no-checksum.md)
- [A field log's row had a reading that only bystanders knew](readings/a-row-that-only-bystanders-knew.md)
- [A field log's row has one name](readings/a-row-has-one-name.md)
- [A fleet was provisioned though it could take no readings](readings/rounds-too-short-for-readings.md)
- [A hub could not refuse](readings/hubs-could-not-refuse.md)
- [A keeper vouched for a failed sync, and an unreadable sector was never set aside](readings/failed-syncs-and-unreadable-sectors.md)
- [A link with a full end kept pulling](readings/a-full-link-kept-pulling.md)
- [A log that ended in its padding counted as damaged](readings/a-log-that-ends-in-its-padding.md)
- [A lower budget stranded readings](readings/a-lower-budget-stranded-readings.md)
- [A new reading could take an old one's id](readings/the-range-in-a-readings-id.md)
- [A reading is retold with its answer, and submissions are limited in sum](readings/retell-at-once.md)
- [A reading started with two copies, and got more only after a timer](readings/overheard-copies.md)
- [A reading was used before its answer](readings/using-a-reading-before-its-answer.md)
- [A refill was forgotten, and a full disk could not be read](readings/a-refill-was-forgotten.md)
- [A refusal outlived its collection](readings/a-refusal-outlived-its-collection.md)
- [A row of a field log was stored twice](readings/a-row-stored-twice.md)
- [A stake booted on a damaged log, and wrote over sound commits](readings/a-boot-on-a-damaged-log.md)
- [A stake's past is decided once, at boot](readings/a-stakes-past-is-decided-once.md)
- [A submission had one copy for 22 hours](readings/a-submission-had-one-copy-for-a-day.md)
- [A torn block took a synced commit, and damage to the last one passed for a power cut](readings/a-torn-block-took-a-synced-commit.md)
- [A wiped stake refused a reading that it was about to get back](readings/a-wiped-stake-refused-its-own-reading.md)
- [Acknowledging on a scarce radio](readings/acknowledging-on-a-scarce-radio.md)
- [An acknowledgement could be lost for good, or come from the wrong stake](readings/acknowledgements-lost-or-false.md)
- [An upgrade overfilled real stakes' logs](readings/an-upgrade-overfilled-logs.md)
- [Both ends' neighbours keep a reading](readings/both-ends-neighbours-keep-it.md)
- [Damage that SQLite does not report](readings/damage-that-sqlite-hides.md)
- [Damage to the last write passed for a power cut](readings/damage-to-the-last-write.md)
- [Dead stakes made the rest dearer, and full logs looked like lost stakes](readings/dead-stakes-for-weeks.md)
- [Finding damage in stored data](readings/checking-stored-data.md)
- [Five stakes that are lost together](readings/five-lost-together.md)
- [Full logs on slow channels](readings/full-logs-on-slow-channels.md)
- [Is the ledger worth shrinking?](readings/ledger-bytes.md)
- [Late refills, exempt losses and the scarcest radios](readings/late-refills-and-exempt-losses.md)
- [Logs were sized by the data sheet, whatever their links delivered](readings/measured-delivery.md)
- [Normal points](readings/normal-points.md)
- [Old submissions waited behind refills](readings/old-submissions-waited-behind-refills.md)
- [One bad row discarded a whole disk](readings/damage-discarded-a-whole-disk.md)
- [One link took all the room, and a restart began a refill again](readings/one-link-took-all-the-room.md)
- [One second in two lives](readings/one-second-in-two-lives.md)
- [Readings that pile up](readings/readings-that-pile-up.md)
- [Refilling lost disks](readings/refilling-lost-disks.md)
- [Refills missed their time on a slow channel](readings/refills-on-a-slow-channel.md)
- [Restarts undid refills](readings/restarts-undid-refills.md)
- [Second copies came late](readings/second-copies-came-late.md)
- [Second copies overfilled their keeper](readings/copies-overfilled-their-keeper.md)
- [Spare copies of a lost stake's readings](readings/spares.md)
- [Spares did not reach far enough](readings/spares-did-not-reach.md)
- [Spares stopped at 25 hops, and in a single file after seven](readings/spares-died-in-a-single-file.md)
- [SQLite, not locked, rather than a plain log](readings/sqlite-or-a-log.md)
- [Submissions took all the air](readings/submissions-took-all-the-air.md)
- [The answer quotes the offer, and a reading is acknowledged as that goes out](readings/the-answer-quotes-the-offer.md)
- [The offer asks to be passed on](readings/the-offer-asks-to-be-passed-on.md)
- [The receiver acknowledges](readings/who-acknowledges.md)
- [Timed-out submissions filled a stake](readings/timed-out-submissions.md)

## Many machines

- [1,000 hosts on 63 machines](hosts/a-thousand-hosts-on-sixty-three-machines.md)
- [1,000 hosts on sixteen machines](hosts/a-thousand-hosts-on-sixteen-machines.md)
- [1,000 hosts on twelve machines](hosts/a-thousand-hosts-on-twelve-machines.md)
- [`--data` folders that were not found, were shared, or were full](hosts/data-folders-lost-shared-and-full.md)
- [`--readings` replaced a whole list with an empty one](hosts/a-list-replaced-by-an-empty-one.md)
- [`ask` went back in time while a stake stalled](hosts/ask-went-back-after-a-stall.md)
- [`collect` exited 0 before a host had its readings back](hosts/collect-before-catching-up.md)
- [`readings` assumed that a folder was whole](hosts/readings-assumed-a-whole-folder.md)
- [`readings` doubted a gap that had been made up for](hosts/gaps-that-were-made-up-for.md)
- [`readings` doubted for good](hosts/accepting-a-loss.md)
- [`readings` missed a loss in four more ways](hosts/one-rule-for-lost-disks.md)
- [`readings` omitted disks without a word](hosts/readings-omitted-disks.md)
- [`retire` and `replace` ousted machines that still ran](hosts/ousting-machines-that-still-ran.md)
- [`run` kept each reading in one file](hosts/twins-under-run.md)
- [`run` resumes, and a cluster's pace still cannot change](hosts/changing-the-pace.md)
- [`status` deafened a busy host](hosts/status-deafened-a-busy-host.md)
- [`status` was quadratic in folders](hosts/status-was-quadratic-in-folders.md)
- [`submit` said "refused" while its host restarted](hosts/refused-while-restarting.md)
- [A `chmod` passed for a restore](hosts/a-chmod-passed-for-a-restore.md)
- [A backup from a host's last seconds passed for its folder](hosts/a-last-second-backup-passed.md)
- [A backup revives a refused submission](hosts/a-backup-revived-a-refused-submission.md)
- [A claim counted a vote that had gone with its home's disk](hosts/a-vote-from-a-lost-disk.md)
- [A damaged office crashed its host at the run's end](hosts/a-damaged-office-crashed-its-host.md)
- [A damaged part of `acks/` kept a host down](hosts/a-damaged-part-keeps-a-host-down.md)
- [A dead machine took its alarms with it, and a bar lifted](hosts/a-dead-machine-took-its-alarms.md)
- [A file that is unreadable at both ends keeps its host down](hosts/a-wholly-unreadable-file-keeps-a-host-down.md)
- [A folder notes which bytes of its logs it has recorded](hosts/what-a-folder-recorded-of-its-log.md)
- [A full `--data` disk kept acknowledgements in memory, and a stop dropped them](hosts/acknowledgements-on-a-full-data-disk.md)
- [A full disk ended a host at the sync of a folder](hosts/a-full-disk-at-a-folders-sync.md)
- [A full disk ended a host](hosts/a-full-disk-ended-a-host.md)
- [A gap that filled itself released readings that no other machine had](hosts/a-gap-that-filled-itself-was-released.md)
- [A host is ousted only on a verdict that has stood still](hosts/a-verdict-that-has-stood-still.md)
- [A host starts before it has read its history](hosts/starting-before-the-history-is-read.md)
- [A host that had lost RUN asked for its disks' room again](hosts/room-was-asked-for-twice.md)
- [A host that was run again overwrote its saved disks](hosts/rerun-overwrote-the-dump.md)
- [A host through a season: collections, restarts and waiting clients](hosts/a-host-through-a-season.md)
- [A host without a stderr died at once](hosts/a-host-without-stderr.md)
- [A host's skip was reported too late](hosts/a-skip-was-reported-too-late.md)
- [A key was granted twice](hosts/key-granted-twice.md)
- [A key was too long for its copy](hosts/a-key-too-long-for-its-copy.md)
- [A key whose recorders were all lost was granted again](hosts/a-key-whose-recorders-were-all-lost.md)
- [A late reply confirmed another call](hosts/a-late-reply-confirmed-another-call.md)
- [A log that was rebuilt from the record gave a replacement no rows](hosts/a-rebuilt-log-had-no-acknowledgements.md)
- [A logged place aged, and a hazard slid away unseen](hosts/a-logged-place-aged-and-a-hazard-slid.md)
- [A lone host lost every reading when its `--data` folder was cleaned](hosts/a-lone-host-and-a-cleaned-folder.md)
- [A lone host's new crevasse was unseen from another machine](hosts/readings-out-of-reach.md)
- [A lost machine's log was never copied again](hosts/orphaned-logs.md)
- [A lost machine's readings could be read only at the end](hosts/lost-machines-logs-were-unread.md)
- [A mended record was still refused](hosts/a-mended-record-was-still-refused.md)
- [A minority of the hosts acknowledged readings](hosts/a-minority-acknowledged.md)
- [A mistyped file of a hazard was kept for good](hosts/a-mistyped-hazard-was-kept-for-good.md)
- [A name was trusted after its folder's sync had failed](hosts/names-after-a-failed-sync.md)
- [A new address emptied every `--data` disk](hosts/new-address-emptied-the-disks.md)
- [A new address needed a restart of every host](hosts/replacing-hosts.md)
- [A one-off field log gives no places after a restart](hosts/a-one-off-field-log-and-a-restart.md)
- [A paused `collect` called living hosts unreached](hosts/a-paused-collect-called-hosts-unreached.md)
- [A queued copy of a call outlived its refusal](hosts/a-queued-copy-outlived-its-refusal.md)
- [A rack that was only cut off ran on beside its replacement](hosts/a-replaced-rack-that-ran-on.md)
- [A replaced host's stakes came back overfull, and stayed closed](hosts/a-replaced-host-came-back-overfull.md)
- [A replaced machine that was switched on again hid its replacement's alarms](hosts/a-returned-machine-hid-alarms.md)
- [A replaced rack ran on](hosts/a-replaced-rack-ran-on.md)
- [A requeued job started on empty disks, though RUN held every reading](hosts/logs-in-the-run-were-never-read-back.md)
- [A restart dropped a `crs` that was added to the run's scenario](hosts/a-restart-dropped-an-added-crs.md)
- [A restart made a host forget that it lacked its readings](hosts/a-restart-forgot-what-a-host-was-owed.md)
- [A restart without its disks forgot where they were](hosts/a-mistyped-data-folder.md)
- [A restarted host revived flat stakes](hosts/flat-stakes-were-revived.md)
- [A second stall starved some slots](hosts/a-second-stall-starved-some-slots.md)
- [A slow load looked like a late launch](hosts/a-slow-load-looked-like-a-late-launch.md)
- [A stake that was a second late broke `honest`](hosts/a-slow-stake-broke-honest.md)
- [A submission that was called saved was dropped](hosts/a-saved-submission-was-dropped.md)
- [A submission was confirmed on too few copies](hosts/submissions-on-too-few-copies.md)
- [A successor was ousted while it loaded](hosts/a-successor-was-ousted-while-it-loaded.md)
- [A waiting `retire` undid a replacement](hosts/a-waiting-retire-undid-a-replacement.md)
- [Acknowledgements waited for a copy of the whole log](hosts/a-new-keeper-vouches-at-once.md)
- [After a power cut, the others drowned the last hosts to return](hosts/the-last-hosts-to-return-were-drowned.md)
- [After a restart of a wiped host, flat batteries were full again](hosts/a-restart-refilled-flat-batteries.md)
- [After a restart of a wiped host, spares ousted the keepers of its only copies](hosts/spares-ousted-the-only-copies.md)
- [After a run's end, `submit` called a stored reading refused](hosts/a-backup-passed-for-proof-after-the-end.md)
- [After an upgrade a host refused its own folder](hosts/upgrade-refused-its-own-folder.md)
- [After an upgrade a host refused the scenario of its own run](hosts/a-run-whose-scenario-is-now-refused.md)
- [All that closes ground goes into the host's log](hosts/all-that-closes-ground-is-in-the-log.md)
- [An empty host opened its ground before it had its readings back](hosts/an-empty-host-opened-its-ground.md)
- [An I/O error while disks were copied ended a host](hosts/an-io-error-while-disks-were-copied.md)
- [An old `--data` folder replaced a lone host's newer disks](hosts/an-old-data-folder-replaced-newer-disks.md)
- [An ousted machine acknowledged readings](hosts/a-forgotten-takeover.md)
- [An upgrade forgot what a host was owed](hosts/an-upgrade-forgot-what-a-host-was-owed.md)
- [An upgraded host logged no earlier places](hosts/an-upgraded-host-logged-no-earlier-places.md)
- [An upgraded run collected one reading under two ids](hosts/two-ids-after-an-upgrade.md)
- [Answering `ask` on a busy host](hosts/asking-a-busy-host.md)
- [Busy hosts](hosts/busy-hosts.md)
- [Collected readings went with their folder](hosts/collected-readings-went-with-their-folder.md)
- [Damage stalled a running host's log](hosts/a-log-that-rotted-while-its-host-ran.md)
- [Every copy of a reading went with one rack](hosts/copies-went-with-their-rack.md)
- [Every host that started asked every other for its keys](hosts/keys-in-copysets.md)
- [Five gaps round a host's restart](hosts/leads-on-restarted-hosts.md)
- [Half the receivers won the vote](hosts/half-the-receivers-won-the-vote.md)
- [Handhelds' charts filled a host's memory](hosts/charts-filled-a-hosts-memory.md)
- [Hosts could be tested only at a few faults a minute](hosts/simulating-hosts.md)
- [Hosts died with the reader of their stderr](hosts/hosts-died-with-their-launcher.md)
- [Hosts guessed that a missing disk had held nothing](hosts/empty-disks-count-as-lost.md)
- [Hosts had no secret by default](hosts/hosts-had-no-secret-by-default.md)
- [Hosts' packets have no secret](hosts/packets-have-no-secret.md)
- [Keeping readings when a whole machine is lost](hosts/machine-loss.md)
- [Keys waited after a reboot of all](hosts/keys-waited-after-a-reboot-of-all.md)
- [Late word of a dropped copy counted](hosts/late-word-of-a-dropped-copy.md)
- [Logs grew with time, and still grow with their readings](hosts/logs-that-grew-with-time.md)
- [Machines that were lost together took readings with them in silence](hosts/machines-lost-together.md)
- [Many calls of `retire` restarted each other](hosts/roll-calls-restarted-each-other.md)
- [Many collections at once multiplied](hosts/collections-multiplied.md)
- [New keys wait after a cleaning while one host is dead](hosts/keys-wait-after-a-cleaning.md)
- [On overloaded hosts the mesh rang, and stakes blamed their radios](hosts/a-mesh-on-an-overloaded-host.md)
- [One `submit` on a full disk froze a host](hosts/full-disk-froze-a-host.md)
- [One bad bit cost the rest of a journal](hosts/one-bad-bit-in-a-journal.md)
- [One bad bit in a host's votes stopped every new key](hosts/damaged-votes-stopped-every-key.md)
- [One copy of a disk hid the others](hosts/one-copy-hid-the-others.md)
- [One host's full `--data` hid a gap](hosts/a-full-data-disk-hid-a-gap.md)
- [One key, one reading, with no coordinator](hosts/keys-across-hosts.md)
- [Only 34% of stakes were usable after three of eight hosts were retired](hosts/a-third-usable-after-three-retirements.md)
- [Overload passed for death, and left lasting traffic](hosts/overload-passed-for-death.md)
- [Packets that were slow renewed a retired host's lease](hosts/late-gossip-renewed-a-lease.md)
- [Paused clients held every reply](hosts/paused-clients-held-every-reply.md)
- [Readings counted as held back for good](hosts/held-back-for-good.md)
- [Readings that came back after a restart never reached the record](hosts/a-gap-filled-after-a-restart-missed-the-record.md)
- [Readings were repaired by a path for each pair of stores](hosts/one-reconciliation.md)
- [Rebooted homes vouched for each other, and a dead host could not be given up](hosts/retiring-hosts.md)
- [Recorded packets and frames were taken again](hosts/recorded-packets.md)
- [Refusals whose outcome was open](hosts/refusals-whose-outcome-was-open.md)
- [Relayed repeats crowded out a late host's gossip](hosts/relayed-repeats-crowded-out-the-gossip.md)
- [Retired hosts that reached only each other went on granting keys](hosts/ousted-hosts-granted-keys.md)
- [Retirements, racks and reboots under client load](hosts/hosts-retired-under-load.md)
- [Some of a host's state was not in its mirrored log](hosts/what-the-world-used-up.md)
- [Spares on forty machines](hosts/spares-on-forty-machines.md)
- [Spares take over a dead machine, under leases](hosts/spares-and-leases.md)
- [Stand-ins kept their copies for good](hosts/stand-ins-kept-their-copies.md)
- [Takeovers lost a recorded hazard](hosts/takeovers-lost-a-recorded-hazard.md)
- [The disks that a stop saved were trusted too little, and too long](hosts/disks-saved-at-a-stop.md)
- [The first hosts of a partition were ousted](hosts/the-first-hosts-of-a-partition-were-ousted.md)
- [The last hosts to return from a partition were ousted](hosts/the-last-hosts-to-return-were-ousted.md)
- [The most-asked host lost its lease](hosts/the-most-asked-host-lost-its-lease.md)
- [The refusal of a key rested on mere votes](hosts/a-refusal-rested-on-mere-votes.md)
- [Three things that a host assumed of its machine](hosts/three-assumptions-about-machines.md)
- [Two machines ran one host's stakes](hosts/two-machines-ran-one-hosts-stakes.md)
- [Votes share their syncs](hosts/votes-that-share-a-sync.md)
- [What a host costs](hosts/what-a-host-costs.md)
- [Where the cost goes as machines are added](hosts/scaling-out.md)

## Engines, CPU and sleep

- [`plan` promised more days than were measured](engines/plan-promised-too-many-days.md)
- [A compiled twin of the stake](engines/a-compiled-twin-of-the-stake.md)
- [A full disk hung one stake of each emulator](engines/a-log-line-in-a-stakes-socket.md)
- [A low gear](engines/a-low-gear.md)
- [A pause used up a stake's promised wake](engines/a-wake-that-a-pause-used-up.md)
- [A season's record](engines/a-seasons-record.md)
- [A stake held its dead air's port](engines/a-stake-held-its-dead-airs-port.md)
- [A stake outgrew the memory that a machine must have for it](engines/a-stake-outgrew-its-memory.md)
- [A stake's cost grew with its logs](engines/a-stakes-cost-grew-with-its-logs.md)
- [A stake's process grew past its limit](engines/a-stake-grew.md)
- [A thin record showed a vanished stake late](engines/a-thin-record-shows-a-vanished-stake-late.md)
- [A whole season of fourteen stakes, and three parts of larger ones](engines/a-whole-season-of-fourteen-stakes.md)
- [After a sim's first day, a dead stake barred its links for good](engines/a-cleared-alarm-had-no-row.md)
- [An edit recompiles only the kernels that are made from it](engines/a-stamp-for-each-kernel.md)
- [Compiling the kernels on many cores](engines/compiling-on-many-cores.md)
- [Eleven days of `season-small`](engines/eleven-days-of-a-season.md)
- [Engines that follow events](engines/engines-that-follow-events.md)
- [Four seconds of a full disk ended the survey](engines/full-run-disk.md)
- [One planner chooses every wake](engines/one-planner.md)
- [One schedule for turns, a low gear and sleep](engines/one-schedule.md)
- [Pacing real processes](engines/pacing.md)
- [Parquet footers piled up in a long sim](engines/footers-piled-up.md)
- [Pickles were loaded from other people's folders](engines/pickles-from-other-peoples-folders.md)
- [Radios that sleep](engines/radios-that-sleep.md)
- [Resuming a sim](engines/resuming-a-sim.md)
- [SIGTERM ended a sim without its disks](engines/a-sim-that-was-told-to-stop.md)
- [Sleep and energy in the engines](engines/sleep-in-the-engines.md)
- [Sleeping between beats, and saying less](engines/sleeping-between-beats.md)
- [Staggered wakes, in eight slots](engines/staggered-wakes.md)
- [The estimator's hot path](engines/the-hot-path.md)
- [The sim deleted users' files](engines/the-sim-deleted-users-files.md)
- [The sim's workers waited](engines/the-sims-workers-waited.md)
- [The world's randomness is hashed, not streamed](engines/hashed-randomness.md)
- [Ticks, meetings and brief wakes](engines/ticks-and-brief-wakes.md)
- [Two small seasons, and where the battery goes](engines/two-small-seasons.md)
- [What a stake's process costs](engines/stake-processes.md)
- [What goes wrong only after a long time](engines/long-runs.md)
- [Where a battery goes](engines/where-a-battery-goes.md)
- [Where the CPU goes in a whole run](engines/where-the-cpu-goes.md)
- [Where the time goes at 0.11.0](engines/where-the-time-goes-at-0.11.0.md)
- [Where the time goes with the compiled stake](engines/where-the-time-goes-after-compiling.md)
- [Work that a wake has no use for](engines/work-that-a-wake-has-no-use-for.md)

## The record and its checks

- [`check` blamed a killed worker on the record](checking/a-killed-worker-was-blamed-on-the-record.md)
- [`check` did not judge restored stakes, or miss a killed host's last traffic](checking/traffic-that-check-did-not-miss.md)
- [`check` excused gaps at any time](checking/check-excused-gaps-at-any-time.md)
- [`check` excused real losses](checking/check-excused-real-losses.md)
- [`check` held all the hosts' disks in memory](checking/check-held-all-hosts-disks.md)
- [`check` passed a record without its handhelds' rows](checking/missing-handhelds-passed.md)
- [`check` passed records with gaps](checking/check-passed-records-with-gaps.md)
- [`check` read all traffic again for each lost disk](checking/check-read-all-traffic-for-each-lost-disk.md)
- [`check` says when missing traffic keeps it from judging](checking/check-cannot-judge.md)
- [`check` trusted the stakes' own word](checking/check-trusted-the-stakes.md)
- [`slack_m` was judged only after a fault](checking/slack-was-judged-only-in-faults.md)
- [A check on all cores](checking/a-check-on-all-cores.md)
- [A check that streams](checking/a-check-that-streams.md)
- [A clock that ran ahead was excused as a queue](checking/a-fast-clock-was-excused.md)
- [A dead life's sleep excused the next](checking/a-dead-lifes-sleep.md)
- [A declared loss of 1% excused a lost rack's readings](checking/a-little-loss-excused-a-lost-rack.md)
- [A last test before 0.11.0](checking/a-last-test-before-0.11.0.md)
- [A negative age passed](checking/a-negative-age-passed.md)
- [A path passed for a URI, and a damaged footer for sound](checking/paths-and-footers.md)
- [A second reading after bookings and sweeps](checking/a-second-reading-after-bookings-and-sweeps.md)
- [A second reading after the scheduler and the sprint](checking/a-second-reading-after-the-scheduler-and-the-sprint.md)
- [A second reading before 0.11.0](checking/a-second-reading-before-0.11.0.md)
- [A second reading of the tests after 0.10.0](checking/a-second-reading-of-the-tests-after-0.10.0.md)
- [A short part passed for the whole one of its name](checking/short-parts-under-whole-names.md)
- [A test before 0.11.0](checking/a-test-before-0.11.0.md)
- [A test of bookings and the office's sweep](checking/a-test-of-bookings-and-the-offices-sweep.md)
- [A test of memory depended on the tests before it](checking/a-memory-test-that-depended-on-its-order.md)
- [A third reading before 0.11.0](checking/a-third-reading-before-0.11.0.md)
- [A torn copy is known by what its estimates came after](checking/estimates-count-what-they-follow.md)
- [Auditing cuts and handhelds](checking/auditing-cuts-and-handhelds.md)
- [Auditing moves, collections and normal points](checking/auditing-the-season.md)
- [How often would an ideal observer break `recovery`?](checking/recovery-floor.md)
- [Judging durable when ends drift apart](checking/judging-durable.md)
- [Making the built-in scenarios hard for the right reasons](checking/built-in-layouts.md)
- [One flat battery voided `recovery`](checking/a-flat-battery-voided-recovery.md)
- [The central bound: exact marginals, shared errors and proven mirrors](checking/central-bound.md)
- [The ideal observer did not start](checking/the-ideal-observer-did-not-start.md)
- [The main job printed "missed: nothing" with `recovery` broken](checking/the-main-job-excused-recovery.md)
- [The promises of 0.9.0, against clients' histories](checking/the-promises-of-0.9.0.md)
- [The scripts of the finds against 0.10.0, replayed](checking/this-rounds-finds-replayed.md)
- [Three maps against the true gaps](checking/three-maps-against-true-gaps.md)
- [Two runs of one scenario were taken for one](checking/two-runs-taken-for-one.md)
- [Upgrading a fleet of 0.9.0](checking/upgrading-a-fleet-of-0.9.0.md)
- [What the fixes since 0.9.0 cost](checking/what-the-fixes-since-0.9.0-cost.md)
- [What the outside audit found in 0.6.0](checking/audits-of-0.6.0.md)

## Crevasses

- [`opening` beside replanted stakes never cleared](crevasses/gaps-beside-replanted-stakes.md)
- [A bar trusted stakes that a crew may have moved](crevasses/a-bar-trusted-its-stakes.md)
- [A bar was taken for a crevasse, and an id passed to its neighbour](crevasses/a-bar-was-taken-for-a-crevasse.md)
- [A briefing denied a gap that stakes had reported](crevasses/a-briefing-denied-a-gap.md)
- [A brink was a measured crevasse](crevasses/a-brink-was-a-measured-crevasse.md)
- [A crevasse followed its stakes, and not the ice](crevasses/replanting-carried-a-crevasse-away.md)
- [A crevasse that opened during an outage was never listed](crevasses/a-crevasse-from-an-outage.md)
- [A crevasse was carried on by guesswork over a winter](crevasses/crevasses-over-a-winter.md)
- [A crevasse's bar followed its stakes, or a guessed speed](crevasses/a-bar-is-swept-to-the-speed-bound.md)
- [A crevasse's width faded as readings grew](crevasses/a-width-that-faded.md)
- [A crowd's readings gave a false crevasse](crevasses/a-crowds-readings-gave-a-false-crevasse.md)
- [A cut after a pause](crevasses/a-cut-after-a-pause.md)
- [A dead stake closes only a small disc](crevasses/a-small-disc-for-a-dead-stake.md)
- [A field of slow crevasses was clear for six days](crevasses/a-field-of-crevasses-was-clear-for-a-week.md)
- [A full log hid gaps, so logs were allowed to overfill](crevasses/a-full-log-hid-gaps.md)
- [A gap that a crew had taped was ignored](crevasses/a-taped-gap-was-ignored.md)
- [A gap that frames still cross](crevasses/frames-beyond-ranging.md)
- [A gap that tears its links, on the central map](crevasses/a-torn-gap-on-the-central-map.md)
- [A gap that tore most links was not listed](crevasses/gaps-that-tear-links.md)
- [A handheld never barred a crack below the least rate](crevasses/cracks-below-the-least-rate.md)
- [A higher stated noise hid earlier steps](crevasses/a-stated-noise-hid-old-steps.md)
- [A host with no second machine saw no new crevasse](crevasses/lone-host-saw-no-crevasse.md)
- [A late reading changed the past](crevasses/a-late-reading-changed-the-past.md)
- [A line through a step measured nothing](crevasses/a-line-through-a-step-measured-nothing.md)
- [A link's opening rate and its interval](crevasses/link-rates.md)
- [A log that stops across a line](crevasses/a-log-that-stops-across-a-line.md)
- [A lost host's folder took away the bar of a gap on its border](crevasses/a-lost-folder-took-a-bar-away.md)
- [A mistyped tape became a link's bias](crevasses/a-mistyped-tape-became-a-bias.md)
- [A new crevasse was not listed long past the record's end](crevasses/crevasses-went-unlisted-past-the-end.md)
- [A new hole was taken for ice](crevasses/a-new-hole-was-taken-for-ice.md)
- [A replaced machine erased a crevasse](crevasses/replaced-host-erased-a-crevasse.md)
- [A replanted group was a sure gap, and gave a still crevasse a rate](crevasses/a-large-block-was-a-sure-gap.md)
- [A replanted stake denied a gap once, and late](crevasses/a-denial-was-said-once.md)
- [A replanting lost a crevasse's width](crevasses/a-replanting-lost-a-width.md)
- [A route could lie wholly inside a gap that had silenced its far bank](crevasses/a-gap-that-silenced-its-bank.md)
- [A small move stayed in a crevasse's width](crevasses/a-small-move-stayed-in-the-width.md)
- [A snapshot dropped submitted readings, and changed others](crevasses/a-snapshot-changed-submitted-readings.md)
- [A verdict that bytes could not pay for](crevasses/a-verdict-that-bytes-could-not-pay-for.md)
- [A width among other gaps read half the truth](crevasses/a-width-among-other-gaps.md)
- [A width is the sum of what was measured between moves](crevasses/widths-are-summed-between-moves.md)
- [A withdrawn cut hid a leap from the central map](crevasses/a-withdrawn-cut-hid-a-leap.md)
- [An edge that only slid was listed as a short crack](crevasses/a-sliding-edge-was-a-short-crack.md)
- [An id can pass to another crevasse](crevasses/ids-of-crevasses.md)
- [Bars kept to a speed bound that stakes had disproved](crevasses/bars-on-ice-that-outruns-its-bound.md)
- [Crevasses that are missed](crevasses/crevasses-that-are-missed.md)
- [Faint lines were listed as measured, too narrow, or too long](crevasses/lines-that-rough-ice-draws.md)
- [False `opening` alarms in crowds](crevasses/false-openings-in-crowds.md)
- [False `opening` alarms piled up on real velocities](crevasses/false-openings-on-rough-ice.md)
- [Finding crevasses](crevasses/crevasse-detection.md)
- [Full cards on one bank hid a gap](crevasses/full-cards-hid-a-gap.md)
- [Gaps beside a crevasse were taken off its width](crevasses/neighbours-hid-a-gaps-width.md)
- [Gaps of a metre that no step showed were clear](crevasses/no-gap-of-a-metre-is-clear.md)
- [Gaps that the central map left clear](crevasses/gaps-in-slow-logs.md)
- [Gaps whose banks slide, or that step twice](crevasses/gaps-that-slide-or-step-twice.md)
- [Ground stayed clear until a detector recognised a crevasse](crevasses/close-on-evidence.md)
- [Ground stayed open until a verdict](crevasses/close-on-the-first-doubt.md)
- [Ground stays open only where a gap of 2 m can be ruled out](crevasses/ruling-out-two-metres.md)
- [In rough flow and in fields, the best line was not the gap](crevasses/the-best-line-was-not-the-gap.md)
- [Listing a gap took bars away from its tip](crevasses/a-listing-took-bars-away.md)
- [New holes that lined up were a measured crevasse](crevasses/holes-that-lined-up.md)
- [New stakes beside a gap took back its `cut` alarms](crevasses/newcomers-took-back-a-cut.md)
- [New stakes on a gap's rims lifted its bar](crevasses/new-stakes-lifted-a-gaps-bar.md)
- [One glitch closed a third of a survey for a day](crevasses/a-glitch-that-looked-like-a-break.md)
- [Ping before asking](crevasses/ping-before-asking.md)
- [Planting more stakes closed a crevasse](crevasses/more-stakes-closed-a-crevasse.md)
- [Remembering crevasses](crevasses/crevasse-inventory.md)
- [Resetting the stakes to their grid closed a crevasse](crevasses/resetting-stakes-closed-a-crevasse.md)
- [Routes crossed gaps that the stakes had named](crevasses/opening-alarms-on-the-central-map.md)
- [Scoring the inventory, and finding young crevasses](crevasses/young-crevasses.md)
- [Smooth flow passed for gaps](crevasses/smooth-flow-passed-for-gaps.md)
- [Stakes raised `opening` on calm ice, for good](crevasses/false-openings-on-calm-ice.md)
- [Stakes that were set back after a winter shrank a crevasse's bar](crevasses/stakes-set-back-shrink-the-bar.md)
- [Sudden gaps side by side hid each other](crevasses/gaps-side-by-side-hid-each-other.md)
- [Taping a crevasse erased it](crevasses/taping-erased-a-crevasse.md)
- [Telling a crevasse from rough flow](crevasses/shear-or-opening.md)
- [The dead closed a third of the map](crevasses/the-dead-closed-a-third.md)
- [The inventory depended on what else was asked](crevasses/the-inventory-depended-on-the-question.md)
- [Three ways in which a crevasse's ground was still clear](crevasses/three-ways-off-a-bar.md)
- [Twelve results a day were too few for a short, slow crevasse](crevasses/a-range-an-hour.md)
- [Two noisy steps passed for a tear](crevasses/two-noisy-steps-passed-for-a-tear.md)
- [What an inspection lifts](crevasses/inspections.md)
- [What is closed on day 119, and why none of it was won back](crevasses/what-is-closed-on-day-119.md)

## Maps and routes

- [`--avoid` dropped whole files of a zip, a folder or a KMZ](routes/areas-lost-in-archives.md)
- [`inspect --at now` could be dated an hour ahead](routes/an-inspection-dated-ahead.md)
- [`route` wrote over its own `--avoid` file](routes/route-over-its-own-input.md)
- [A backup revived a withdrawn inspection](routes/a-backup-revived-an-inspection.md)
- [A corrected outline was ignored](routes/a-corrected-outline-was-ignored.md)
- [A dead network was shown as sound](routes/dead-network-shown-as-sound.md)
- [A dead stake's bar grew all season](routes/a-dead-stakes-bar-grew-all-season.md)
- [A dead survey still gave routes, and a killed run was "usable now"](routes/routes-from-a-dead-survey.md)
- [A lasting route skipped rounds](routes/a-lasting-route-skipped-rounds.md)
- [A late stake that was never heard barred no ground](routes/a-late-stakes-waypoint-stayed-behind.md)
- [A list of booleans crashed `--avoid`](routes/a-list-of-booleans-crashed-avoid.md)
- [A loop that was driven barred only its line](routes/driven-loops.md)
- [A picture passed for inspected ground](routes/a-picture-passed-for-inspected-ground.md)
- [A renamed no-go file skipped its checks](routes/a-renamed-file-skipped-its-checks.md)
- [A replanted neighbour carried a vanished stake's zone away](routes/replanting-carried-a-vanished-stake-away.md)
- [A route depended on the order of the folders](routes/folders-with-different-ground.md)
- [A route late in a large season took minutes](routes/a-route-late-in-a-season-took-minutes.md)
- [A stake that could be anywhere stood on clear ground](routes/a-stake-that-could-be-anywhere.md)
- [A time far past the record](routes/a-time-far-past-the-record.md)
- [A track broke over a hazard](routes/a-track-broke-over-a-hazard.md)
- [A watched page that was left in the past took no news](routes/a-page-left-in-the-past-took-no-news.md)
- [An export over an open GeoPackage kept the old zones](routes/export-over-an-open-geopackage.md)
- [An inspection lifted bars that were newer than the visit](routes/an-inspection-lifted-newer-bars.md)
- [An inspection lifted the bar of a gap that opened after it](routes/an-inspection-lifted-a-later-leap.md)
- [An output replaced a link, and left the old route on the card](routes/an-output-replaced-a-link.md)
- [Files of shapes that passed for documents](routes/shapes-that-passed-for-documents.md)
- [Finding the shortest way](routes/routing.md)
- [Ground was closed for no reason](routes/closed-for-no-reason.md)
- [Hazards ended at the survey's box](routes/hazards-beyond-the-box.md)
- [Hazards that no region shows](routes/ground-and-hazards.md)
- [Inspections that outlived their evidence](routes/inspections-that-outlived-their-evidence.md)
- [Keeping the field tools' work](routes/keeping-the-field-tools-work.md)
- [Lines of no length](routes/lines-of-no-length.md)
- [No-go areas that GDAL skips](routes/shapes-that-gdal-skips.md)
- [No-go areas that shrank to a point](routes/no-go-areas-that-shrank.md)
- [No-go areas that were lost in silence](routes/no-go-areas-lost.md)
- [One tape across a gap mended its torn links](routes/one-tape-mended-a-gap.md)
- [Predicted tracks passed for new fixes](routes/predicted-tracks.md)
- [Routes crossed 40-degree ice on a large outline](routes/slope-on-large-outlines.md)
- [Routes crossed declared gaps in the elevations](routes/gaps-in-the-elevations.md)
- [Routes on the map page](routes/routes-on-the-page.md)
- [Slopes were judged in the map's metres](routes/slopes-on-a-stretched-map.md)
- [The briefing and the page said more than was known](routes/briefings-that-said-more-than-was-known.md)
- [The field tools could disagree with the stakes on degrees](routes/degrees-in-the-field-tools.md)
- [The field tools misread a run that was killed](routes/a-killed-run-passed-for-a-live-one.md)
- [The field tools on day 120 of 20,000 stakes](routes/the-field-tools-on-day-120.md)
- [The field tools took a record with missing parts for whole](routes/routes-from-a-torn-copy.md)
- [The morning's briefing is the difference of two maps](routes/the-mornings-briefing.md)
- [The page opened empty, froze, and left out the cautions](routes/the-pages-routes.md)
- [The page's slider disagreed with the commands](routes/the-pages-past.md)
- [What a new day need not do again](routes/what-a-new-day-need-not-redo.md)
- [What counts as clear ground](routes/uncertain-zones.md)

## Hazards, reports, briefings and upkeep

- ["North" was the grid's, which can be south](survey/north-was-the-grids.md)
- [`status --at` listed later hazards and write-offs](survey/status-listed-later-events.md)
- [`upkeep --fleet` stopped half way](survey/upkeep-stopped-half-way.md)
- [A briefing sent a crew to an island of clear ground](survey/a-briefing-named-an-island.md)
- [A recorded hazard rides with the ice](survey/a-hazard-rides-with-the-ice.md)
- [A second report destroyed a QGIS project](survey/a-report-replaced-a-qgis-project.md)
- [A write-off outlasted its stake's first word](survey/a-write-off-outlasted-a-stakes-return.md)
- [Daily rows left midnight after summer time](survey/midnight-after-summer-time.md)
- [Intervals for the client: strain, velocity, length and daily growth](survey/intervals-for-the-client.md)
- [One waypoint stood for three moulins](survey/one-waypoint-for-three-moulins.md)
- [What a team carries](survey/what-a-team-carries.md)
- [Where to plant next, and writing off the dead](survey/where-to-plant-next.md)

## Handhelds

- [A crack's first news had no bytes](handhelds/a-cracks-first-news-had-no-bytes.md)
- [A crowd's listener stood on clear ground](handhelds/a-listener-that-no-drawer-knew.md)
- [A day switched off ended a handheld's saved hazards](handhelds/saved-hazards-ended-by-time-alone.md)
- [A doubt that waited ten rounds](handhelds/a-doubt-that-waited-ten-rounds.md)
- [A failed write at boot hid that a card was an old copy](handhelds/a-failed-write-hid-an-old-copy.md)
- [A full log's links kept looking like a new gap](handhelds/a-full-log-was-startled-for-good.md)
- [A gap that opened at once never reached a handheld](handhelds/sudden-gaps-on-handhelds.md)
- [A gap that was judged after its ground was drawn](handhelds/a-gap-judged-after-its-ground-was-drawn.md)
- [A gap while all disks were lost](handhelds/a-gap-while-all-disks-were-lost.md)
- [A handheld forgot a crevasse whose banks were wiped in turn](handhelds/a-crevasse-through-two-wipes.md)
- [A handheld out of earshot forgot its crevasses](handhelds/crevasses-were-forgotten-out-of-earshot.md)
- [A handheld showed ground that nobody was watching](handhelds/only-watched-ground-is-clear.md)
- [A handheld showed ground whose news could not reach it](handhelds/ground-whose-news-could-not-come.md)
- [A handheld skipped the turn of a way that came back on itself](handhelds/a-way-that-came-back-on-itself.md)
- [A handheld that no stake heard trusted its lease](handhelds/a-lease-that-nobody-granted.md)
- [A handheld watched only the ends of a Garmin route](handhelds/half-a-garmin-route-was-watched.md)
- [A handheld with a slow clock dropped the stakes' alerts in silence](handhelds/a-wrong-clock-dropped-the-news.md)
- [A handheld's map comes sooner](handhelds/a-handhelds-map-comes-sooner.md)
- [A hazard beside the way hid one of its kind ahead](handhelds/one-warning-for-each-kind.md)
- [A killed host lost its last rows of `handhelds/`](handhelds/handheld-rows-after-a-kill.md)
- [A late piece of a far tile never arrived](handhelds/holes-in-far-tiles.md)
- [A map that rests](handhelds/a-map-that-rests.md)
- [A newcomer's first handheld found no route, and warned without end](handhelds/a-newcomers-first-handheld.md)
- [A real handheld's file did not grow old](handhelds/a-saved-map-did-not-grow-old.md)
- [A receiver's growing backlog passed for current](handhelds/a-growing-backlog-of-fixes.md)
- [A restart erased a known crevasse from every handheld](handhelds/crevasses-across-restarts.md)
- [A roll of neighbours](handhelds/a-roll-of-neighbours.md)
- [A standing warning about a route hid a new cut](handhelds/a-standing-warning-hid-a-new-cut.md)
- [A suspicion that came too early is forgotten](handhelds/a-suspicion-that-came-too-early.md)
- [A way stayed open round the end of a tear](handhelds/a-neck-beside-a-tear.md)
- [A wipe hid a gap after a day](handhelds/a-wipe-hid-a-gap-after-a-day.md)
- [An emulated handheld took late frames for fresh](handhelds/late-frames-passed-for-fresh.md)
- [An inspection never ended on a handheld](handhelds/an-inspection-never-ended.md)
- [An old disk is a long outage](handhelds/an-old-disk-is-a-long-outage.md)
- [An older file from the same import took a hazard away](handhelds/an-older-file-took-a-hazard-away.md)
- [An unsafe handheld stood among regions that missed](handhelds/a-handheld-among-regions-that-missed.md)
- [An unusable stake stood on clear ground for an hour, with no fault](handhelds/a-stake-that-never-gave-a-word.md)
- [Bookings and sweeps](handhelds/bookings-and-sweeps.md)
- [Clear ground is a lease](handhelds/clear-ground-is-a-lease.md)
- [Gaps that opened while nobody could say so](handhelds/a-gap-that-opened-in-a-pause.md)
- [Getting the map to a team by radio](handhelds/map-by-radio.md)
- [Handhelds show clear ground over restarted stakes](handhelds/handhelds-after-restarts.md)
- [Last season's file lifted a handheld's bars](handhelds/last-seasons-file-lifted-the-bars.md)
- [Listeners pool their silence](handhelds/listeners-pool-their-silence.md)
- [Moves and gaps waited for a calm survey's slow watch](handhelds/a-lease-that-ranges.md)
- [New settings moved the map's grid under its bars](handhelds/new-settings-moved-the-grid.md)
- [News of a hazard stopped at stakes that were still settling](handhelds/hazards-stopped-at-busy-stakes.md)
- [News that keeps its deadline](handhelds/news-that-keeps-its-deadline.md)
- [Old maps that passed for new](handhelds/old-maps-that-passed-for-new.md)
- [One added stake made the office's file foreign](handhelds/an-added-stake-made-the-offices-file-foreign.md)
- [One dead stake and a restart closed a survey for good](handhelds/a-dead-stakes-place-was-forgotten.md)
- [One flipped bit made a wiped stake forget its wipe](handhelds/a-damaged-slot-ended-a-doubt.md)
- [One stake that never published emptied the file of bars](handhelds/one-silent-stake-emptied-the-file.md)
- [Restarts and wipes made the stakes forget a crevasse](handhelds/bars-that-only-memory-held.md)
- [Sixteen more surveys with gaps](handhelds/sixteen-more-surveys-with-gaps.md)
- [Slow gaps of 2 m were clear by radio alone](handhelds/slow-gaps-were-clear-by-radio.md)
- [Stakes cannot doze under a standing handheld](handhelds/no-dozing-under-a-handheld.md)
- [Stakes close a neck by their range lists](handhelds/necks-by-radio.md)
- [Stakes that no word knew of stood on clear ground](handhelds/stakes-that-no-word-knew-of.md)
- [Teams that drive, and the ahead share](handhelds/teams-that-drive.md)
- [The office's file reopens rough ice, so stakes can doubt more of it](handhelds/the-office-reopens-rough-ice.md)
- [The rim's word goes inwards](handhelds/a-rims-word-goes-inwards.md)
- [Two crevasses that handhelds missed](handhelds/crevasses-that-handhelds-miss.md)
- [What a handheld can know of the office's list](handhelds/what-a-handheld-owes-the-office.md)
- [What a team is told, and how its trip is judged](handhelds/what-a-team-is-told.md)
- [Words that found no bytes](handhelds/words-that-found-no-bytes.md)

## Real stakes and the office

- [`import` named disks that were merely empty](office/import-named-empty-disks.md)
- [`import` passed over a host's saved disks](office/import-passed-over-saved-disks.md)
- [`import` passed over sources, or dropped sound rows with damaged ones](office/sources-were-passed-over.md)
- [`import` took a submission that was then refused](office/import-took-a-refused-submission.md)
- [`import` trusted whatever SQLite made of a copied disk](office/fetched-disks-were-trusted.md)
- [`kept/` hid damage to the readings](office/kept-hid-damage.md)
- [A buffered GGA sentence passed for a new fix](office/buffered-gga-sentences.md)
- [A byte-order mark changed the secret](office/a-secret-with-a-byte-order-mark.md)
- [A disk that 0.9.0 took back never imported whole](office/a-disk-that-was-taken-back.md)
- [A FAT card could not hold some stakes' folders](office/folders-that-a-card-cannot-hold.md)
- [A fleet and a long run, as their users meet them](office/fleets-and-long-runs-as-users-meet-them.md)
- [A fleet had no secret unless one was asked for](office/fleets-had-no-secret.md)
- [A fleet that gained a name lost its office](office/a-name-cut-off-the-office.md)
- [A hung receiver's sentence passed for current](office/a-hung-receiver.md)
- [A list could add to a reading, replace it, or be another survey's](office/a-reading-had-two-values.md)
- [A neighbour that had caught up was listed as differing for four hours](office/a-neighbour-differed-for-four-hours.md)
- [A notice that was called off stayed at the office](office/a-called-off-notice-stayed.md)
- [A paused reader stalled the office's writer](office/a-paused-reader-stalled-the-office.md)
- [A plan could replace a fleet's scenario](office/a-plan-replaced-a-fleets-scenario.md)
- [A radio kept its last limit on answers](office/a-radio-kept-its-last-limit.md)
- [A reader saw two moments of an office](office/a-reader-met-two-imports.md)
- [A real stake started on unsafe settings](office/unsafe-settings-started.md)
- [A real stake's first start needed 410 MB](office/memory-of-the-first-start.md)
- [A rebuilt or half copied office lost its hazards](office/a-rebuilt-office-lost-its-hazards.md)
- [A replacement took no notice](office/a-replacement-took-no-notice.md)
- [A restored folder gave a notice's number twice](office/a-restored-folder-reused-a-number.md)
- [A restored folder got ahead of its fleet](office/a-restored-folder-got-ahead.md)
- [A restored office kept an alarm that had been cleared](office/a-lost-clear-barred-for-good.md)
- [A restored office never got its readings again](office/a-restored-office-lost-readings.md)
- [A restored office routed over a known gap](office/renewals-named-no-news.md)
- [A resumed real stake took old frames for news](office/old-frames-after-a-pause.md)
- [A route that had returned stood idle](office/a-returned-route-stood-idle.md)
- [A second notice before the start dropped the first](office/notices-before-the-start.md)
- [A simulated office was merged into the real one](office/a-forecast-joined-the-real-office.md)
- [A slow clock made a week-old office current](office/a-slow-clock-made-an-old-office-current.md)
- [A stake handed over to a release that could not start it](office/a-release-that-could-not-start.md)
- [A stake that booted with a fast clock took a notice early](office/a-fast-clock-took-a-notice-early.md)
- [A stake whose folder was replaced by a copy has no socket and no lock](office/a-stakes-folder-replaced-by-a-copy.md)
- [A stake wrote on to files that had been removed](office/files-removed-while-open.md)
- [A stake's file outlasted its notice](office/a-file-outlasted-its-notice.md)
- [A stalled reader stopped a real stake](office/a-stalled-reader-stopped-a-stake.md)
- [A stolen stake could forge receipts on air](office/receipts-could-be-forged-on-air.md)
- [A tape's fraction of a second crashed `import`](office/a-tapes-fraction-of-a-second.md)
- [A trial became the office, and `--take-over` could do nothing](office/a-second-trial-became-the-office.md)
- [A wiped district's gap was clear at the office](office/a-wiped-districts-gap-was-clear.md)
- [A wiped stake on a battery missed the notice](office/a-wiped-sleeper-missed-the-notice.md)
- [Absurd settings were signed](office/absurd-settings-were-signed.md)
- [Added and late stakes got wrong files](office/added-and-late-stakes-got-wrong-files.md)
- [An added row renumbered a fleet](office/an-added-row-renumbered-a-fleet.md)
- [An earlier visit's log passed for the missing one](office/an-earlier-visits-log.md)
- [An import opened an office's ground before it took its hazards](office/an-import-opened-ground-before-its-hazards.md)
- [An office with long rounds barred no link](office/long-rounds-drew-no-bars.md)
- [An office's map showed the planting waypoints as the truth](office/waypoints-shown-as-the-truth.md)
- [An office's old parts passed for new ones](office/old-parts-passed-for-new.md)
- [An RTK receiver looked frozen](office/rtk-looked-frozen.md)
- [Any folder gave receipts](office/any-folder-gave-receipts.md)
- [Any user of a stake's computer could read the fleet's secret](office/anyone-could-read-a-stakes-secret.md)
- [Changing a running fleet](office/changing-a-running-fleet.md)
- [Files say where they are from, and hazards are confirmed data](office/files-say-where-they-are-from.md)
- [Five things that `import` and `status` passed over](office/what-import-left-behind.md)
- [Gateways: getting what stakes know to an office](office/gateways.md)
- [New elevations were read with the old file's sidecar](office/an-old-sidecar-moved-new-elevations.md)
- [News of a gap jams the way to the gateway](office/news-of-a-gap-jams-the-uplink.md)
- [News of a stake that was added later stayed unmet](office/news-of-a-stake-added-later.md)
- [News that is on its way closes its stake's links](office/news-on-its-way-closes-its-links.md)
- [News went with a restart, or waited though its route was back](office/news-was-lost-or-late.md)
- [One real stake](office/one-real-stake.md)
- [Readings reach the office in records, as cargo](office/daily-records-as-cargo.md)
- [Rehearsing real devices](office/rehearsing-real-devices.md)
- [Reset clocks undid a change of settings](office/a-reset-clock-undid-a-change.md)
- [Some devices' files lacked keys of their fleet](office/devices-lacked-their-fleets-keys.md)
- [Sound GGA sentences were refused, and empty ones taken](office/gga-fields.md)
- [Stakes that `upkeep` added lacked the fleet's notice](office/upkeep-left-out-the-notice.md)
- [Tapes stood in for readings that an office had lost](office/tapes-hid-lost-readings.md)
- [The battery's days assumed a sleep that never came](office/a-computer-that-never-slept.md)
- [The first install refused an upgraded stake's file](office/the-first-install-refused-the-new-file.md)
- [The jam after a gap](office/the-jam-after-a-gap.md)
- [The office hears by sweeps](office/the-sweep.md)
- [The office kept the old radios](office/the-office-kept-the-old-radios.md)
- [The office knew that it lacked news, and still showed the ground as clear](office/missing-news-left-ground-clear.md)
- [The office under faults](office/office-under-faults.md)
- [The office's clear ground is a lease](office/the-offices-lease.md)
- [The office's lease follows the trip](office/a-lease-by-hops.md)
- [The test of real stakes depended on the machine's load](office/real-stakes-started-late-in-a-test.md)
- [Two offices' parts of one name and size passed for copies](office/two-offices-parts-of-one-size.md)
- [Unsafe files are refused, and doubtful settings take the safer side](office/unsafe-files-are-refused.md)
- [What a bit vouches for](office/what-a-bit-vouches-for.md)
- [What a second tester broke in the later fixes](office/what-a-second-tester-broke.md)
- [What a tester broke in the fixes of files' origins](office/what-a-tester-broke-in-the-files-origins.md)
- [What one gateway can carry](office/a-gateways-roofline.md)

## Plans and input files

- ["Non-glacier" was ice](planning/non-glacier-was-ice.md)
- [`--out` overwrote the field log](planning/outputs-overwrote-inputs.md)
- [`plan` dropped rock that was in another layer, or malformed](planning/rock-in-other-layers.md)
- [`plan` gave one figure for a share that varies](planning/a-forecast-without-a-range.md)
- [`plan` misread three kinds of ground file in silence](planning/rock-drawn-as-a-line.md)
- [A "proglacial lake" was planned as ice](planning/polygons-that-may-not-be-ice.md)
- [A ballpark datum shift moved a no-go area by 96 m](planning/a-ballpark-datum-shift.md)
- [A field log in milliseconds was accepted](planning/logs-in-milliseconds.md)
- [A KML layer in a folder lost its attributes](planning/kml-attributes-were-dropped.md)
- [A nunatak drawn in one line with the outline was filled](planning/a-one-line-nunatak-was-filled.md)
- [A plan predicts the stakes' own usable share](planning/a-plan-that-predicts.md)
- [A plan's `write` destroyed its inputs](planning/a-plan-destroyed-its-inputs.md)
- [A polygon in a hole of the outline](planning/a-polygon-in-a-hole.md)
- [A run copied ground files without their sidecars](planning/sidecars-of-ground-files.md)
- [A run of 0.8.0 did not open, for a column that it had ignored](planning/a-stored-table-with-a-new-column.md)
- [An Arctic DEM in degrees was read as terraces](planning/polar-terraces.md)
- [An older outline filled a newer one's hole](planning/an-older-outline-filled-a-hole.md)
- [An unpacked raster was scaled twice](planning/a-raster-was-scaled-twice.md)
- [Any two bands passed for a velocity](planning/any-two-bands-were-a-velocity.md)
- [Exports replaced files by name](planning/exports-replaced-others-work.md)
- [GDAL misread a NetCDF grid's axes](planning/netcdf-axes-were-misread.md)
- [Ground metres on a map that is not true to scale](planning/map-scale.md)
- [Ground on few links is closed](planning/ground-on-few-links-is-closed.md)
- [Heights called `altitude` were dropped](planning/heights-under-another-name.md)
- [Ids in CSV files](planning/ids-in-csv-files.md)
- [Inputs that nothing checked](planning/inputs-that-nothing-checked.md)
- [Necks are closed before any reading has come](planning/necks-before-any-reading.md)
- [Old pyramids hid a steep step](planning/old-pyramids-hid-a-steep-step.md)
- [One survey could get two datum transformations](planning/two-datum-transformations.md)
- [Planning a part of a glacier, for a season](planning/a-part-and-a-season.md)
- [Reading tables as spreadsheets save them](planning/reading-tables.md)
- [Swapped axes put a Swiss survey in the Atlantic](planning/swapped-axes.md)
- [Three more guesses about ground files](planning/three-more-guesses-about-ground-files.md)
- [Tools guessed where they should have refused](planning/tools-that-guessed.md)
- [Two slips of input passed in silence](planning/slips-that-pass.md)
- [Weak joints are refused](planning/weak-joints-are-refused.md)
- [Where a plan puts its GPS stakes](planning/gps-placement.md)
