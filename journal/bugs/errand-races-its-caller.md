# An errand's call is taken for its caller's, which ends the job

`errand-races-its-caller` was found by the second tester of the heap's fixes. It breaks J2, and came with the fix of `hook-keeps-closed-files-open`.

**How it shows.** A debugger steps one thread of several through `mlockall`. The job is ended with "its calls no longer reach its node". It runs with one thread, and on 0.4.0.
A thread that is preempted at the same place should meet it too, but over 20,000 calls without a debugger did not.

**Cause.** `run_apart` (`src/agent/base/apart.cc`) sets `is_wanted` and then calls `wake_agent`. So the errand could begin while its caller was still inside `Session::call`, and both used the one `Control::call` and doorbell.
The caller found the errand's open call there, took that for its own, and gave up. The errand that maps a file makes calls too, but later, and has not shown it.

**Fix.** The errand waits before `work` until its caller has returned from that call (`Errand::waits`).

**Cost.** One more `futex` call for each errand.

**Test.** `test_a_stepped_thread_locks_all_memory` in `test_stepped_threads.py`.
