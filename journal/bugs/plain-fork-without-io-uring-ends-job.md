# The C library's fork passed for a raw one

The tester of heaps found `plain-fork-without-io-uring-ends-job`.

**How it showed.** In a container without io_uring, eight threads called `fork`. The job was ended for a child "made behind the C library's back".

**Cause.** Nothing told the node of a fork that had failed. So it remembered at most four announced forks, for 2 s.

**Fix.** The barrier in the shared block already counts each fork until it returns, also in an agent of 0.4.0. The node now forgets only the forks beyond that count. It still makes room for four, and further children wait for theirs inside the fork.

**Cost.** None.

**Test.** `test_many_threads_fork_at_once_without_io_uring` holds eight threads inside `fork` for 4 s.
