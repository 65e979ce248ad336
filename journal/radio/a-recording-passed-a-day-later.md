# A recorded frame passed 29 hours later

Entry: K135, K34

**Found by** reading. A signature's counter is new to a stake that never heard the frame, and the frame's tick comes round.

**Fix.** The last two bytes of a stake's signature depend on its time, in steps of 100 tolerances. A frame from beyond the next step is dropped, unless the stake would see that its time is wrong: its tick is far off, or it states the whole time.
Those must pass, or a neighbour with a wrong clock could never rejoin. Notices stay undated, so they still cross between releases.

**What lost.** With the time in the whole signature, a frame of another time could not be told from a forgery, and no election could start.

**Cost.** No bytes. A handheld, and an election, check 48 bits of a signature where they checked 64.

**Open.** Without a secret nothing has changed. And a recorded claim can still win an election at a stake that has just booted alone, which then takes the recording's time until it hears a living neighbour. Only a challenge would stop that.

**Test:** `tests/engines/device/test_dating.py`.
