# A closed file stayed locked, and open for writing

Found by the review of 0.2.0.

**How it showed.** After `mmap`, `munmap` and `close`, a `flock` of the same file failed at times, and so did running it.

**Cause.** The agent shows the node the program's own descriptor. The node answered first, and closed it later on another thread.

**Fix.** The thread that examines a file closes that descriptor before the node answers. A local file that stays with the kernel is
always opened anew. Only where the node cannot open a server's file, and the agent dares not because of a record lock, does the node keep the
program's descriptor for as long as it uses the file.

**Test.** The scenario `a_closed_file_has_no_lock_and_no_writer`. It costs nothing.
