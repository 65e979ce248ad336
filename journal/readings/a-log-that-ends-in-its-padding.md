# A log that ended in its padding counted as damaged

Entry: new

**Found by** seed 2 of `test_no_acknowledged_reading_goes_with_the_unsynced_writes`, which is its test. After a power cut a sound disk was set aside. No reading was lost.

**Cause.** A log that is shorter than its index says had just come to count as damaged. But the frame that pads a commit is synced only up to its block's end, and the index counts it.

**Fix.** A last frame that is cut short is filled with zeros before the log is judged, so padding is known as such.
