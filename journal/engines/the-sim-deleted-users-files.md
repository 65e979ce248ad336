# The sim deleted users' files

Entry: upkeep-3

An independent tester (a model) found that a new run emptied `checkpoint/`, and that `--resume` deleted `logs/sim-4711.out`. Both went by loose patterns. They now match only the names that the sim writes.

Test: `test_the_sim_removes_only_what_it_wrote`.
