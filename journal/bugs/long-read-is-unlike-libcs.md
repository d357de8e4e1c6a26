# A long read ignored cancellation, and overran a small stack

Found by the review of 0.2.0.

**How it showed.** A thread that only made long reads of a sealed file was never cancelled. A coroutine with a stack of 4 KiB died in one.

**Cause.** The agent served such a read by raw calls alone, with a buffer of 2 KiB in a frame below which it called on.

**Fix.** It first has the C library read no bytes, which is a cancellation point. The buffer is smaller, and in a frame of its own.
The whole read now takes about 3 KiB. A stack of the agent's own was not tried: a signal handler would run on it, and a
collector that scans from there would crash.

**Test.** `test_a_long_read_is_like_the_c_librarys`. **Cost:** one more system call for each long read.
