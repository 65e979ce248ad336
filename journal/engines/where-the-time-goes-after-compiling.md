# Where the time goes with the compiled stake

**Question.** On 32 cores that run nothing else, how long do the main job and `frostmark` take now, where does that time go, and what grows faster than the stakes at 50,000?
The development machine is shared, so the runs take one borrowed machine of that size.
