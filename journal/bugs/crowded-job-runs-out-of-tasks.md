# A crowded job was ended under its `ulimit -u`

**Fixed.** Found by the tester of the agent's fixes. It came with the fix for [small processes](small-processes-get-borrower-killed.md), and was never released. It broke J2.

**How it showed.** A job had 100 MB in `/dev/shm`, in a cgroup of 256 MB. Under `ulimit -u 40`, `xargs -P30 sleep` ended it with "no thread can be started for it". So did root's `echo` under `ulimit -n 4`, and `true` under `ulimit -v 16000`, with other reasons. All had run before.

**Cause.** There each new program is attached at once, which takes a thread, five descriptors and some addresses. One that cannot be attached ends its job.

**Fix.** A program with a `ulimit -u` below 1,024, or with too few descriptors or addresses, is attached only when it grows, as before. So under such a limit, small processes can still fill a cgroup.

**What attaching still costs.** In that cgroup, 1,000 runs of `echo` took 16 s in place of 5 s on a loaded machine, and 100 of `sleep` took 10 MB more. 400 of `sleep`, which had fitted with 6 MB to spare, were killed by the kernel.

**Test.** All cases of `test_a_crowded_jobs_small_programs_keep_to_their_ulimit` failed before, with those messages.
