# A `chmod` passed for a restore

Entry: new

**Found by** an independent tester (a model). After `chmod -R` on three hosts' folders, a reboot of all made new keys wait for `unblock`.

**Cause.** A host knows restored votes by their files' change times, which `chmod`, `chown` and hard links move too.

**Fix.** A running host looks at its seal every second, and as it stops. If that was touched, and the votes keep the inodes and modification times of its last write, it seals them again.

**Rejected.** Taking such votes as merely old, and not lost, would grant a key twice after a real restore of most of its homes.

**Left.** A `chmod` while the hosts are stopped, if they are rebooted before they next start. The times are then those of a restore in place.

**Tests.** `after_a_chmod_and_a_reboot_of_all`, whose case `already stopped` is expected to fail, and `restored_under_a_running_host`.
