# A stranger's old list folded a sound stake's patch

Entry: new

**Who found it.** The check of every [draw](../project/a-rate-excused-broken-promises.md), in draws 2 and 3 of `test_the_old_range_list_of_a_stake_that_has_one_link_left_does_not_close_the_survey`.

**How it showed.** Three stakes of 36 are moved to the edges while they run. In round 44 a fourth, which has not moved, is 64 m off with a reach of 32 m. With the three, that breaks `honest` for one round.

**It is still open.** `no-leap-beside-a-stranger.patch` mends both draws. It changes when moved stakes close, so it waits for the scoreboard and the whole suite.

## The cause

This is draw 2. In draw 3 the same stake is as far off in the same round. It is s35, a receiver in a corner with four links, and s7 lands 75 m from it.

| round | what happens |
| --- | --- |
| 34 | s7 is moved 306 m. It goes on sending the range list of its old place |
| 37 | s35 ranges s7, and builds a patch from that link and s7's list. The list ties s7 to two stakes in the middle of the survey, so s35 fits best if it is mirrored across two of its peers. Its other two links, which are then 34 and 56 m too long, are blamed as NLOS |
| 39 | s7 finds that s35 is misplaced, and its old links fail. It claims its old place until 48, since a peer is silent only after 12 rounds |
| 40 | Baselines from the folded patch disagree with the fix by 64 m, so s35 leaves out its own sound receiver, and follows the image. Two peers deny the image, and it takes three to overrule one |
| 43 | The new place has stood for three rounds, and is published. `mixed_links` is not armed, since nothing has yet said that a stake was moved |
| 44 | s7's place has come, so s35 shuns it, and the patch is right again |

A stranger's belief is on trial until it has said where it is. Its list is not, and here that trial took six rounds.

## Options

The counts are of stake-rounds outside their regions. "Fresh" is twelve other layouts of the same test, seeds 101 to 112. "Pause" is six draws of `test_old_peers_vote_though_the_new_link_comes_with_the_very_first_frame`, in which every stake must be covered after 30 rounds.

| option | draws of 8 that break `honest` | sound stakes | moved stakes | fresh: moved stakes | fresh: sound stakes' open share | pause: draws that fail |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 2 | 2 | 344 | 510 | 0.962 | 1 |
| A. A stranger's list stays out of the patch until its trial is over | 0 | 0 | 349 | 514 | 0.961 | **4** |
| B. A stake whose place changes during such a trial claims none until it is over | 0 | 0 | 344 | 509 | 0.962 | 1 |
| C. A stake closes once a new link misfits, three old ones have failed twice, and none has held | 0 | **6** | 291 | 416 | 0.959 | 1 |
| A and C | 0 | 0 | 288 | 419 | 0.958 | **4** |
| B and C | 0 | 0 | 291 | 416 | 0.959 | 1 |

No fresh layout showed the fold, with any option, so they measure only the cost and C's gain.

A removes the cause, and I expected it to win. But after a pause it leaves one stake outside its region in three more draws, one of which is the test's own. I did not trace why, and six draws cannot rule out luck. It is `strangers-lists-wait.patch`.

C alone passes the test for the wrong reason. The moved stakes close sooner, so coverage stays over 90% while sound stakes are still wrong.

B and C together are `no-leap-beside-a-stranger.patch`. B does not stop the fold, nor the four or five rounds for which the receiver is left out. It only keeps the wrong place from being published.
The 78 tests of time out of contact, displacement, move warnings, replanted groups and false moves have their old outcomes with it, but for the two breaches, which are gone.

Both patches are in `benchmarks/tradeoffs/patches`, and apply to the commit that adds this file.

## Another stake outside its region

Draw 1 of the pause fails with no patch. A sound stake is outside its region from round 109 to the run's end at 140, where it is 94 m off with a reach of 51 m. It is not usable then. No option mends that, and it is not traced.
`pytest --draws 2` on that test shows it.
