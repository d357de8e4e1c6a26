# A job read an old byte after its own write, during a restart

Found by the review of 0.2.0.

**How it showed.** A job opened its paged file for writing while the daemon was away. The next daemon ended the job, but the `open` returned
first, and the job wrote a byte and read the old one through its mapping. Any writer that only waited ended the job too.

**Cause.** `F_GETLEASE` gives the same answer for a lease that a writer waits for as for one that has lapsed. And the new daemon sent `resume`
before it had looked at the job, which made the keeper close its copies of the leases.

**Fix.**
- `/proc/self/fdinfo` still shows a lease that is being broken. Such a writer is served like any other.
- `resume` goes only to a job that has been taken over, so a refused job's keeper has the leases until the job is dead. That holds for the keepers of 0.2.0 too.
- A job that is ended keeps its files until its memory has gone.
- The keeper watches its old descriptors until the new daemon has named all of its own, and a writer's time does not start again.

**Tests.** In `test_restarts.py`: `test_a_writer_that_came_while_the_daemon_was_away_gets_the_file` and `test_a_job_that_is_refused_is_dead_before_its_files_can_be_written`.
No test covers a writer's time across a restart, which takes 25 s.

**Cost.** A writer waits until an ended job's `pagelend run` has exited.
