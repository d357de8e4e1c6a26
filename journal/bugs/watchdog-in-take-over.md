# The watchdog was not fed during a take-over

Found by the review of 0.2.0.

**Cause.** Only the loop fed it. A take-over of 90 GB had taken 29 s of the watchdog's 60, and one that is killed starts again from the beginning.

**Fix.** Another thread feeds it during a take-over, as long as the main thread's processor time grows. So a daemon that is stuck is still killed.

**Tests.** `test_a_take_over_feeds_the_watchdog` and `ProgressWatch`.
