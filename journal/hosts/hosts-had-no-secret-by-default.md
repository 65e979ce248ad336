# Hosts had no secret by default

Entry: K132

**Found by** an independent tester (a model). Whoever knew the command line could speak for a dead host, and retire or replace others. The recipe for Slurm had no secret either.

**Cause.** `--secret` was an option, and the key of the packets otherwise comes from the settings alone.

**Fix.** One of several hosts refuses to start without `--secret` or `--insecure`, unless the address that it would really listen on is a loopback one. A name that Debian maps to 127.0.1.1 listens on all addresses, and so needs it. The refusal comes before any folder is written.

**Cost.** A survey without a secret needs one, or `--insecure`, on all hosts at its upgrade. Its disks and keys stay.

**Test.** `test_a_host_that_other_machines_can_reach_needs_a_secret`.
