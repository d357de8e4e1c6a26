# A hook keeps open a file that another thread has closed

`hook-keeps-closed-files-open` was found by the tester of the heap's fixes. It breaks J1, and came with the fix of `malloc-takes-a-descriptor`.

**How it shows.** One thread maps a large file, or takes all access from 128 KiB. Another closes a descriptor, and then finds its `flock` still held, or gets its event from `epoll_wait`.
That happens about once for each such call, and never on 0.4.0.

**Cause.** The kernel copies the first 64 descriptors into the table of `run_apart`'s thread, or more if the mapped file has a higher number. They stay open until that thread has closed them.

**Fix.** The agent's thread starts that thread, which takes only the descriptors that it needs.

**Test.** `test_a_close_takes_effect_beside_anothers_hooks` in `test_threaded_hooks.py`.
