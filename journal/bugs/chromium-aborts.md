# Headless Chromium aborted (open with its sandbox)

Found by the review of 0.2.0.

**How it showed.** It died of SIGABRT in any job. With `--no-zygote` it was right.

**Cause.** Its zygote counts the links of `/proc/self/task` before it forks, and found the agent's thread.

**Fix.** `fstatat` leaves that thread out of the count. What the program wants to know holds: no other thread of its own is running, and a child gets a new agent's thread.

**Test.** `test_chromium_prints_a_page` in `test_hooks.py`, which failed before.

**Cost.** `fstatat` passes through the agent.

**Wrong guess.** That this would only move the failure to the zygote's user namespace. With `--no-sandbox`, which root needs anyway, it makes none.

**Still open.** With its sandbox it stops, since the kernel gives no user namespace to a process with two threads. The agent would have to be a process that shares the memory,
and the sandbox would then still enter a root [without `/proc`](child-in-chroot.md) and put every thread under [a filter of its own](own-seccomp-filter.md).

Chromium was run again as an ordinary user: it says "No usable sandbox" after its first try of `unshare`. `test_the_child_of_a_paged_process_enters_a_user_namespace` does the same, and is expected to fail.
Ending the agent's thread for that one call was not built. Its descriptors are its own, and the node knows the process by that thread.

**KE15, open.** A paged process cannot enter a user namespace, so Chromium aborts. It has two threads. Ending ours for the call was not built. Expected to fail: `test_the_child_of_a_paged_process_enters_a_user_namespace`.
