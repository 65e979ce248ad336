# One tape across a gap mended its torn links

Entry: new

An independent tester (a model) found that keeping taped ranges had made this. A crew taped one link across a barred gap of 2.4 m, and `route` then crossed it.

The link counted as read again, and so stood in for the torn ones round it. Only steps of 5 m were left out. Now a link that grew by 1.5 m within its last four readings mends nothing.

Test: `test_a_tape_that_shows_a_gap_leaves_its_links_torn`.
