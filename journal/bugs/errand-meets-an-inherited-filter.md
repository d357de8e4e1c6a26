# An inherited filter kills a threaded program that maps a file

`errand-meets-an-inherited-filter` was found by the tester of the heap's fixes. It breaks J1, and came with the fix of `hook-keeps-closed-files-open`.

**How it shows.** A program starts under a seccomp filter that kills for `pidfd_getfd`, a call of debuggers. It starts a thread, maps a large file, and dies by SIGSYS. It runs without the filter, and on 0.4.0.

**Cause.** `borrow` (`src/agent/base/apart.cc`) makes that call. `run_apart` leaves it out only under a filter that the program has installed itself.

**Fix.** The errand first compares its thread's count of filters with the agent's own. Under any other filter it borrows nothing, and the caller does the work.

**Cost.** There, mapping a file still [takes a low descriptor](malloc-takes-a-descriptor.md) for a moment.

**Test.** `test_a_thread_maps_a_file_under_a_filter_against_debuggers` in `test_threaded_hooks.py`.
