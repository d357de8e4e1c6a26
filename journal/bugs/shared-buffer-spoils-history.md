# Threads that read into one buffer are ended by a new ctime

`shared-buffer-spoils-history` was found by the tester of the fixes to reads. It breaks J2, and 0.4.0 does not have it.

**How it shows.** Four threads warm an unsealed index by reading it into one buffer. After `touch`, or a restart and `chmod`, the job is ended, since the file "has changed".

**Cause.** `OneRead` takes its digests from the program's buffer, which another thread has overwritten.

**Fix.** It reads and checks 32 KiB at a time in a buffer of its own, and then copies them. `MADV_POPULATE_WRITE` first shows that the program's buffer can be written. If not, the kernel reads into it as before, and gives the error.

Making overlapping reads take turns was not built, since it misses reads of other files and plain stores.

**Cost.** A copy and a system call for each piece, which was 256 KiB before, and 1 MiB of address space. One warm pass over 48 MiB took 0.22 s, and 0.24 s before, on a busy machine.

**Test.** `test_threads_may_read_into_one_buffer` in `test_unchanged_indexes.py`. `HELD_READ` in `test_index_reads.py` now holds its reader at the third piece, since at the first it has no stream yet.
