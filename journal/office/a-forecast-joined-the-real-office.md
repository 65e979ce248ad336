# A simulated office was merged into the real one

Entry: keeper-2

**Found by** an independent tester (a model).

**How it showed.** With four stakes of twelve switched on, a simulation of the fleet's scenario was imported. The office then had 99 made-up readings, and gave a route over stakes that had never run.

**Cause.** `import` compared only the survey's name, start and CRS, and a folder was real if any of its sources was.

**Fix.** `record/origin.py` says whether a folder is real, simulated or neither yet, and refuses to join the first two. Given both at once, a new folder takes the real ones. A simulated run's list of readings says so in its column `survey`, which its checksums cover. A real office whose news is ahead of the clock is refused as a source.

**What stays.** Lists that earlier releases wrote do not say that they are simulated. A simulated office of 0.9.0 still takes gateways' files, as that release's stored case does. Two simulations of one scenario can still be merged, since hosts' offices are united in that way, and no team drives by them.

**Cost.** A run's list that holds real ranges needs `--of-this-survey` to enter a real office.

**Tests.** `test_a_simulated_office_never_joins_a_real_one` and `test_a_simulated_list_joins_no_real_office_unless_the_user_vouches_for_it`.
