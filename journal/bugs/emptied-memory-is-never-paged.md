# Memory that was emptied after a fork was never paged

**How it showed.** `test_a_pool_that_writes_what_it_shares_stays_within_the_node` failed once in CI, whose log kept only its name. It then passed 120 times, on 32 cores and on four crowded ones.
A copy that recorded each figure instead of asserting it showed an excess in 2 runs of 120, of 3 and 10 MB. In both, a worker had 13 to 20 MB outside the pager, against the usual 4.

**Wrong guesses.** That the test's sum of proportional set sizes, which is not taken at one moment, counted a page twice: it stayed 12 MB below its bound. That a size was read in the middle of a discard:
a trace showed that the memory stayed outside for good, in multiples of 4 MiB.

**Cause.** While memory is the kernel's, a raw discard makes the node avoid that range for ever, since nothing tells when the call has ended. A hook's discard is told apart by a note in the control memory.
But the call returns as soon as the node has read its event, and the hook then withdrew the note. A daemon that lost its core just after reading took the discard for a raw one. 4 MiB is the hook's slice.
After 4,096 such ranges the whole process is avoided, so a forking program that trims its heap often could have stayed unpaged.

**Fix.** The hook keeps its note until the node's turn at reading has ended. A note taken before the read as well would only have narrowed the window, since one read can return an event that began during it.

**Test.** `test_memory_that_was_emptied_after_a_fork_is_paged_later` gives the daemon and a job of higher priority one core. Without the fix 13 to 33 MB stayed unpaged in 8 runs of 8. With it 20 of 20 passed.

**What else changed.** The last lines of `.ci/run` now give the start of each failure's message. Recording a test's margins found in four minutes what repeating it had not.
