# The test of real stakes depended on the machine's load

Entry: new

**Found by** runs on a busy machine.

**Cause.** `air` starts the survey 20 s after it writes the files, and a second is a round. Most first reports go 60 rounds after a boot, and the test wants a route in round 99. With the stakes started 60 s late, it failed there.
I could not make it fail by load alone: it passed on one core that a simulation shared. So there may be another cause.

**Fix.** The test's stakes load their code before `air` starts. Its scenario, speed and assertions are as before.
