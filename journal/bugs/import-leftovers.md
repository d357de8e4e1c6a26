# Two things are left of imports (open)

- A tester of the options saw a long read crash on a stack of 2 KB or less (KH23), where a plain one works. The hook needed more, and now runs on a stack of the agent's. `test_a_long_read_works_on_a_tiny_stack` shows it. A stack of 512 bytes still overflows, and that case of the test is expected to fail.
- The rounds `imports` and `restarts-imports` of the long check read 101% of a node's memory in four runs of five, since [reads became one call](long-read-is-many-calls.md). Only their jobs of 64 threads do.
  Imports are not the cause. The top 64 KiB of each thread's stack are left to the kernel, and not charged. By `smaps` these threads use 36, and 64 of them pass the 2 MB that the check allows a process.
  The same job had 18.2 MiB on a node of 16 with imports, 17.9 without, and 16.1 with four threads. The check stands as it is.

**KP18, fixed.** Those tops were charged only beyond the 8 MiB that the node allows for code. Anonymous memory outside the pager is now charged beyond 1 MiB, up to 64 KiB for each thread past the eighth.
Paging all but the top page lost: every thread's busiest frames could then leave, and [hooks have hung on such stacks](hook-hangs-on-a-deep-stack.md).
As for all memory outside the pager, the charge comes at the next look, within 0.1 s, and takes at most three eighths of the job's memory. `test_a_process_with_many_threads_stays_within_its_limit` waits for that look. Until then the job [is over](stack-tops-are-charged-late.md).
