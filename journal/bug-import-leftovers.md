# Two things are left of imports (open)

- A tester of the options saw a long read crash on a stack of 2 KB or less, where a plain one works. The hook needs more. No fix has been tried, and there is no test.
- The rounds `imports` and `restarts-imports` of the long check read 101% of a node's memory in four runs of five, since [reads became one call](bug-long-read-is-many-calls.md). Only their jobs of 64 threads do.
  Presumably those threads' stack tops, which are not charged, pass the 2 MB that the check allows a process. That has not been proved, and the check stands as it is.
