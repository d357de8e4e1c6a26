# A child stays stopped if its job was stopped and continued inside `fork` (open)

**How it shows.** A tester of the last repairs stopped and continued a job's process group while its daemon was away and its `fork` waited. Under the next daemon the parent went on. The child was born stopped, and the parent waited for it for ever.

**Cause, not traced.** The kernel saves for the child the signals that its group gets during a fork. It seems to drop a SIGCONT without a handler before that can cancel the saved SIGSTOP.
Without pagelend a fork lasts milliseconds. Here it lasts as long as the daemon is away.

No fix has been tried. Continuing such a child would first have to tell it from one that somebody means to keep stopped.

**Test.** `test_a_job_is_stopped_and_continued_while_its_fork_waits_for_a_daemon` is expected to fail.
