# Every restart ended a job of 300 processes

Found by the review of 0.2.0.

**Cause.** The next daemon parked each userfaultfd again, one a message, in a socket that holds about 278. Only the event loop renews that socket, and it was not running yet.

**Fix.** An inherited userfaultfd is parked already. Nothing is renewed before the loop runs, since a third daemon may start from the first one's count of messages.

**Test.** `test_a_job_of_many_processes_is_taken_over`. It costs nothing.
