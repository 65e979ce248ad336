# `import` trusted whatever SQLite made of a copied disk

Entry: office-2, office-4, office-11, office-10

**Found by** an independent tester (a model).

| copy | what happened | now |
| --- | --- | --- |
| twice to one place | the first visit's log hid 47 of 132 readings in the newer file | the file is also read alone |
| a log that ends in zeros | reading the survey's mark rebuilt the index that showed the damage | only temporary copies are opened |
| a log cut short | the index counted more frames, but only zeros were taken for a hole | any shortfall is named |
| another survey's disk, cut short | its mark could not be read, so its rows were taken | the mark is read as the rows are, and a disk without one needs the user's word |

A file without its log, or an old file with a later lap's log, shows no damage at all. So a real stake now counts its rows in a slot, and its file says whether it is open.

**Not chosen.** Always uniting the file's rows with the log's. That would bring back a submission that the log had withdrawn.

**Cost.** One more page in each commit that changes readings, a checkpoint at each boot, and a commit at a clean stop.

**Tests.** The first three of `test_sources.py`, and `test_spoilt_sources.py`.
