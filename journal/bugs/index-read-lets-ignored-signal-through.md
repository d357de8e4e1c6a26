# A read let an ignored signal through

**Found** by the tester of programs, as `index-read-lets-ignored-signal-through`. Another thread got EINTR.

**Cause.** The read blocked every signal, so the kernel queued ignored ones.

**Fix.** It uses `SignalsBlocked`.

**Cost.** About four system calls for each read of a process with threads.

**Test.** `test_a_read_lets_no_ignored_signal_end_another_threads_wait` in `test_index_versions.py` fails on 0.4.0.
