# A daemon that died of an exception took its jobs with it

Found by the review of 0.2.0.

**Cause.** Unwinding ran the destructors, which shut down links, and gave up leases, lent pages and the holder.

**Fix.** The take-over and the loop run below a frame that passes for the stack's last. An exception finds no handler, and aborts where it is thrown, like any other crash.

**What lost.** A `catch` around the loop, or `noexcept`, still runs the destructors of the frames in between. One of those can drop a record halfway through a change.

**Test.** `test_a_job_outlives_a_daemon_that_dies_of_an_exception`. It costs nothing.
