# An ignored signal can interrupt another thread's wait (open)

A tester found that `epoll_wait` gives EINTR in a program without any handler, if a child exits while another thread makes memory calls. 0.2.0 does the same.

By reading, each hook blocks all signals. The kernel drops an ignored signal only if the thread that it is aimed at has not blocked it. So SIGCHLD is queued, and wakes
another thread. No fix has been tried. `test_a_child_that_exits_during_a_memory_call_ends_no_other_threads_wait` shows it, and is expected to fail.
