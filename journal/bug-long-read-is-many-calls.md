# An imported read is many system calls (open)

A tester of imports found these. No fix has been tried. Their tests are in `test_long_reads.py`, and are expected to fail.
All need a sealed file, but for the last in the table.

| How it shows | Cause | Test |
|---|---|---|
| One thread closes the descriptor during another's long `read`, and opens a file that gets its number. The read gives that file's bytes. | Each slice uses the number anew. | `test_a_long_read_is_one_call[closed_meanwhile]` |
| A signal's handler jumps out of the read. The position is at the end, and the buffer is partly unfilled. | Signals are blocked only within each slice. | `test_a_long_read_is_one_call[handler_jumps_out]` |
| A `dup2` beside long reads finds its target closed again. | The agent's descriptors take numbers in the program's table. | `test_a_long_read_is_one_call[beside_dup2]` |
| A program with a write lease on the file dies of SIGIO at its own read. | The agent opens the file anew. | `test_a_long_read_is_one_call[under_a_write_lease]` |
| While the read waits for a silent server, other threads' `mmap` and `malloc` wait too. | It waits inside a session. | `test_a_read_from_a_silent_server_holds_up_no_other_threads_mmap` |
| A seccomp filter that kills on `socket` kills at any read of 1 MiB or more. | The agent asks the node about the file. | `test_a_long_read_is_one_call[without_sockets]` |

The node has its part too.

| How it shows | Cause | Test |
|---|---|---|
| A job has read an index from FUSE and closed it. On the server a new file takes its name. Every program on the machine then reads old bytes in the new file, without an error. | On a server that works by name, both files are one inode to the kernel. The import keeps the old one open, and reads it through the page cache wherever it gets no `O_DIRECT`: on a simulated disk, or from a server that refuses root. | `test_a_file_that_replaces_an_imported_one_gets_none_of_its_bytes` |
| Many readers of a silent server take all of the node's memory, and another user's job hangs. | Each import's copying is bounded, but their sum is not. | `test_readers_of_a_silent_server_leave_memory_to_others` |
| A job has read 30 files, and ends while their server is silent. That user's later jobs hang at their first long read of any file. | Each close waits for the server on one of that user's 16 threads. | `test_files_of_a_silent_server_that_were_read_hold_up_no_later_job` |
| A full backing store ends a job that would have fitted. | The copies are written like evicted pages. | `test_a_reader_that_fits_needs_no_backing_store` |
| `umount` or `rm -r` fails just after the reader has exited. | The node keeps an unused import's file open for a second. | `test_a_file_system_can_be_unmounted_once_its_reader_has_exited` |
