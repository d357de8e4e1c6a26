# Under PRoot nothing was paged, and nothing said so

**How it showed.** A tester of real programs saw 309 MiB on a node of 64, with no warning and no note.

**Cause.** PRoot resolves `/proc/thread-self` to its own thread. The agent read PRoot's system call there, took itself for emulated, and left in silence, since an emulator is paged itself.

**Fix.** A traced program compares the process that `/proc/thread-self` shows with its own. If they differ it warns, and leaves the job's environment, so that its descendants do not warn again.

**Test.** `test_a_job_under_proot_runs_and_says_once_that_it_is_not_paged`, which failed before. Only traced programs pay, with two reads at their start.

**Why it is not paged.** Eviction would trust PRoot's `pagemap` for its own. With other paths, PRoot would still have to answer the calls of the agent's thread, while it may itself be waiting
for an evicted page, [as `strace` does](strace-deadlocks.md).

**What was tried.** With both checks taken out, a Python program of 40 MiB was paged and right in four runs of four, with and without `PROOT_NO_SECCOMP`. That was not kept.
The agent also asks `pagemap` whether a library's array is untouched and whether a victim has gone, so PRoot's answers could cost bytes. `test_a_job_under_proot_is_paged` is expected to fail.

**KP68, open.** Nothing is paged under PRoot. The agent would read PRoot's `pagemap`. Expected to fail: `test_a_job_under_proot_is_paged`.
