# A stake handed over to a release that could not start it

Entry: upkeep-1

**Found by** an independent tester (a model). `--release 0.8.0` had stakes run a program that refused their files. Each boot handed over again before the radio was open, so no notice could reach them.

**Cause.** `--version` was taken as proof that a release runs, and no try was remembered. Reading also showed that a notice without a release never handed back, and that the first install could not be named.

**Fix.** Each try is noted on the disk. If the device's files were not written ten rounds later, the next boot runs the release from before the notice, and listens for 60 rounds, doubling up to 1,440, before it tries again.
A hand-over passes the first install on in the environment.

**What lost.** A mark that the new release clears would never be cleared by 0.9.0. Staying as its parent would hold a second interpreter's memory on a computer with 300 MB.

**Cost.** A power cut in a new release's first 10 to 20 rounds leaves the stake on the old one for an hour.

**Test:** `tests/fleet/test_releases.py`.
