# An unusable stake stood on clear ground for an hour, with no fault

Entry: new

**Found** in a control run of 25 stakes: 56 unsafe stake-rounds of 1,862, on one seed of six.

**Cause.** The stake was short of bytes, and sent no word in three editions. Its peers left its ring undrawn, but they report only stakes whose word they have heard or that have gone quiet.
One neighbour had never heard it, and drew over it. When it widened to 12 m it had no word to take back.

**Fix.** Near a handheld, an unusable stake that sent no word in a live edition doubts its own ground.
Having peers report every stake that gave no word would add bytes to every calm survey.

**Not covered:** such a stake that has never had a place.

**Test.** `test_an_unusable_stake_that_could_pay_for_no_word_is_not_on_clear_ground`.
