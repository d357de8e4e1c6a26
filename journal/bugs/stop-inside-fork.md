# A child stayed stopped if its job was stopped and continued inside `fork` (open for a process with threads)

**How it showed.** A tester of the last repairs stopped and continued a job's process group while its daemon was away and its `fork` waited. Under the next daemon the parent went on. The child was born stopped, and the parent waited for it for ever.

**Cause.** The kernel saves for the child the signals that its group gets during a fork. It drops a SIGCONT without a handler before that can cancel the saved SIGSTOP, unless the first thread has blocked it.
Without pagelend a fork lasts milliseconds. Here it lasts as long as the daemon is away.

**Fix.** An attached process with one thread blocks SIGCONT during the C library's `fork`. That costs two system calls in the parent, and one in the child.

**Test.** `test_a_job_is_stopped_and_continued_while_its_fork_waits_for_a_daemon`, whose case with one thread hung before.

That fix kept one flag at first. A tester of the core forked in a signal handler inside a fork, and SIGCONT stayed blocked for good. `test_a_handler_forks_inside_a_fork` failed then.

**Still open.** The case with two threads is expected to fail, and `_Fork` and `clone` are not covered either. A signal that one thread has blocked wakes another, whose wait can then end with EINTR.
Continuing the child instead would first have to tell it from one that somebody means to keep stopped.

**KH16, open.** A threaded job that is stopped and continued while `fork` waits for a daemon leaves its child stopped. The kernel drops the SIGCONT. `_Fork` and `clone` too. Expected to fail: `test_a_job_is_stopped_and_continued_while_its_fork_waits_for_a_daemon`.
