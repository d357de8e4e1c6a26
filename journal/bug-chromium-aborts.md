# Headless Chromium aborts (open)

Found by the review of 0.2.0.

**How it shows.** It dies of SIGABRT in any job. With `--no-zygote` it is right.

**Cause.** Its zygote counts the entries of `/proc/self/task` before it forks, and finds the agent's thread.

**Why it is open.** No fix was tried. Hiding the thread from `stat` would only move the failure to the zygote's new user namespace, which
the kernel refuses to a process with two threads. The agent would have to be a process that shares the memory, and not a thread.

**Test.** `test_chromium_prints_a_page` in `test_hooks.py`, expected to fail.
