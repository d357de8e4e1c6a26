# The daemon aborted when it could not start a thread

First found by the review of 0.2.0.

At its cgroup's `pids.max`, a daemon that wanted one more disk thread let `std::system_error` escape, and answered writes went with it.

A refused thread is now tried again every 10 ms for as long as tasks wait. Merely ignoring the error is not enough: a user's pool of
threads is made anew for each burst of calls, so often there is no other thread to serve the task. Running it on the main thread
would let a hung file server stop the node.

`ARequestWaitsWhileNoThreadCanBeStarted` fails without the fix. There is no cost.

A tester of operations found that a take-over still ended every job with a shared copy, which it empties on several threads. It now does without
those that it cannot have, and so does the holder. The test is `test_jobs_that_share_a_copy_are_taken_over_without_threads`.
