# Threads that read into one buffer are ended by a new ctime (open)

`shared-buffer-spoils-history` was found by the tester of the fixes to reads. It breaks J2, and 0.4.0 does not have it.

**How it shows.** Four threads warm an unsealed index by reading it into one buffer. After `touch`, or a restart and `chmod`, the job is ended, since the file "has changed".

**Cause.** `OneRead` takes its digests from the program's buffer, which another thread has overwritten.

**Test.** `test_threads_may_read_into_one_buffer` in `test_unchanged_indexes.py`.
