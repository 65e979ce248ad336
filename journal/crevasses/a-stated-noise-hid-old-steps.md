# A higher stated noise hid earlier steps

Entry: new

**Found by** an independent tester (a model), by reading.

**Cause.** A step must be five times the noise, as measured or as stated. So raising `ranging.sigma_m` to 0.8 took away the steps of a 2 m gap that was already on record.

**Fix.** A stated noise counts up to 0.2 m, at which a metre still shows. More counts only if the readings show it.

**Cost.** If radios get noisier late in a season, the measured noise lags, and false steps can close ground.

**Test.** `test_a_stated_noise_that_the_readings_do_not_show_hides_no_step`.
