# The agent's threads count against `ulimit -u` (open)

Found by the review of 0.2.0.

**How it shows.** Under a limit of 30 processes, a paged program cannot fork 20 workers. `fork` fails, or a worker exits with status 125.

**Cause.** Each attached process has one more thread, and the kernel counts threads.

**Why it is open.** No fix was tried. Raising the soft limit around each fork and each new thread would help only where the hard limit is
higher, and `ulimit -u` sets both. The daemon could raise the hard one, but that would override what the administrator has set.

**Test.** `test_a_job_has_as_many_processes_as_its_limit_allows` in `test_hooks.py`, expected to fail.
