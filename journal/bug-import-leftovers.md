# Two things are left of imports (open)

- A tester of the options saw a long read crash on a stack of 2 KB or less, where a plain one works. The hook needs more. No fix has been tried. `test_a_long_read_works_on_a_tiny_stack` is expected to fail.
- The rounds `imports` and `restarts-imports` of the long check read 101% of a node's memory in four runs of five, since [reads became one call](bug-long-read-is-many-calls.md). Only their jobs of 64 threads do.
  Presumably those threads' stack tops, which are not charged, pass the 2 MB that the check allows a process. That has not been proved, and the check stands as it is.
  No quick test shows it. Two short plays of `imports`, of 120 faults each, read 99%.
