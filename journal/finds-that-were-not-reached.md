# Finds that were not reached

Entry: new

**Found by** independent testers (models), on real processes at 85e7417, each with a passing control. No fix was tried, and none has a test yet. The README lists them.

| how it showed | cause, from the code |
|---|---|
