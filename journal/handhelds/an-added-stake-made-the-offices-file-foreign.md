# One added stake made the office's file foreign

Entry: teams-4

**Found by** an independent tester (a model).

**How it showed.** A stake was added across a whole kilometre. Every later `ground.json` was "of another survey", so the handheld said `GO` over a recorded moulin, and would not start again.

**Cause.** A handheld knew its survey by the box, which the office derived from the present table of stakes.

**Fix.** The file names its survey, and a handheld goes by that, or by the start for a file of 0.11.0. For handhelds on earlier releases, the office writes the box that its gateways' files state, which never changes.

**The same elsewhere.** A handheld that a notice has upgraded reads the file with its first install before it hands over. Release 0.10.0 knows no hazard of the kind `hazard`, so one recorded moulin would have stopped it at every start. The file now calls it `avoid`, and gives its id in a key that earlier releases pass over.

**Not built.** A key `box` in the fleet's scenario would not help fleets that exist, and earlier releases refuse unknown keys there.

**Cost.** A handheld on 0.11.0 calls a recorded hazard a no-go area.

**Tests.** `test_it_takes_the_file_of_an_office_whose_survey_has_grown` and `test_the_handhelds_file_is_one_that_their_first_releases_take_after_a_stake_was_added`.
