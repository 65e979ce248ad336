# A watched page that was left in the past took no news

Entry: new

**Found by** an independent tester (a model), in Chromium. With the slider left one step back, **Route** later led across a gap that had been barred for hours.

**Cause.** The page did not reload while it showed the past, and **Route** jumps to the newest frame that it has.

**Fix.** It always reloads, and goes back to the time that it showed.

**Test.** `test_a_watched_page_that_shows_the_past_stays_there_and_still_takes_the_news`.
