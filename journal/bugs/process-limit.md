# The agent's threads count against `ulimit -u` (open)

Found by the review of 0.2.0.

**How it shows.** Under a limit of 30 processes, a paged program cannot fork 20 workers: `fork` fails with EAGAIN.

**Cause.** Each attached process has one more thread, and the kernel counts threads.

**Fixed.** A worker that took the last place used to exit with status 125. It now [runs without the agent's thread](child-in-chroot.md), which `test_lone_children.py` shows.

**Why the rest is open.** The kernel counts every task of a real user, so an agent that was a process would count too, and an ordinary user's cannot have another user.
A thread that exists only while it evicts could not be started when the program has used up its limit. So only a higher limit helps. Raising the soft one around each fork and each new thread needs a higher hard one, and `ulimit -u` sets both.
The daemon could raise that, but it would override what the administrator has set. None of these was built.

**Test.** `test_a_job_has_as_many_processes_as_its_limit_allows` in `test_hooks.py`, expected to fail.

**KE14, open.** The agent's threads count against `ulimit -u`, so `fork` fails early. The daemon could raise the limit. Not built. Expected to fail: `test_a_job_has_as_many_processes_as_its_limit_allows`.
