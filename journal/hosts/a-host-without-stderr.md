# A host without a stderr died at once

Entry: hosts-6

An independent tester (a model) found it, with `2>&-`. Python then has `sys.stderr = None`, and the first warning raised.
Guarding each use would have left a run's own file free to become descriptor 2. So every command now opens the null device on a closed standard stream.

Test: `test_a_run_needs_no_stderr`.
