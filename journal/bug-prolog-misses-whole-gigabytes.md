# A job with `--mem=1G` makes its node lend nothing (open)

`prolog-misses-whole-gigabytes` was found by the tester of the fixes to launching. It came with the [fix for comments](bug-comment-steers-the-prolog.md), and is not in 0.4.0.

**How it shows.** A node of 4G lends 2,946M after the prolog of a job with `--mem=1025M`, and nothing after that of one with `--mem=1G`.

**Cause.** The controller writes `tres-alloc` with the largest exact unit, as `mem=1G`, and `--noconvert` does not undo that. `prolog.in` looks only for `M`, and so calls `pagelend expect` without a size.

**Test.** `test_the_prolog_leaves_the_rest_of_the_node_to_lend` in `test_slurm_shapes.py`, which passes with 1000M.
