# A spur that would not fall quiet

Entry: new

**Found by** a test, after an unrelated change redrew it. On 4 of 23 draws a settled spur sent more poses after round 80 than the test allows.

**Cause.** A late reading revises the hinge by 0.2 to 0.3 deviations. That passed the limit for news, a chi-square of 0.03, so every stake of the spur sent its pose afresh and began its repeats again.

**Fix.** A pose that is 65 rounds old waits for its next repeat unless it has moved by a chi-square of 0.15. Its turn already had such a limit. The lobes span 3.6 deviations, so they hold the 0.4 that can wait.

Those four draws pass, and so do 23 fresh ones, the worst with a third of the allowance.

**Test.** `test_neck.py::test_only_stakes_near_or_behind_the_neck_send_poses_and_they_fall_quiet`, with two of the draws that failed.
