# A job with `--mem=1G` made its node lend nothing

`prolog-misses-whole-gigabytes` was found by the tester of the fixes to launching. It came with the [fix for comments](comment-steers-the-prolog.md), and is not in 0.4.0.

**How it showed.** A node of 4G lent 2,946M after the prolog of a job with `--mem=1025M`, and nothing after that of one with `--mem=1G`.

**Cause.** The controller writes `tres-alloc` with the largest exact unit, as `mem=1G`, and `--noconvert` does not undo that. `prolog.in` looked only for `M`, and so called `pagelend expect` without a size.

**Fix.** The prolog reads each unit, and fractions like `1.50G`.

**Tests.** `test_the_prolog_leaves_the_rest_of_the_node_to_lend` and `test_the_prolog_reads_each_unit_of_the_controller`.
