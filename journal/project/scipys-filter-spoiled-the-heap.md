# SciPy 1.15.0's median filter spoiled the heap

On the lowest versions of the libraries, a worker aborted while it collected garbage, in a test that had nothing to do with the cause. Running each file alone showed "corrupted size vs. prev_size" after the tests of taped gaps.

I suspected, in turn, a kernel that wrote past an array, empty arrays given to Shapely, and the new handling of Parquet footers. Numba's bounds check found nothing, and no single test showed the fault.
What those tests alone do is call `median_filter` on one link's readings. A loop of just that call, on 3 or 25 numbers, crashes SciPy 1.15.0. The tests of taped gaps end cleanly on 1.15.3.

The call is older than those tests, so a user of 1.15.0 could have had a crash in any survey with tapes. The lower bound is now 1.15.3.
