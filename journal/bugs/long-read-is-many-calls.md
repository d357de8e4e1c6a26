# An imported read was many system calls, and left the node with its file

A tester of imports found these. Their tests are in `test_long_reads.py`, and each failed before its fix.

## In the program

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One thread closed the descriptor during another's long `read`, and opened a file that got its number. The read gave that file's bytes. | Each slice used the number anew. | Only a process with one thread imports, and none that has shared its descriptors or memory by `clone`. | `closed_meanwhile`, `closed_by_a_process` |
| A `dup2` beside long reads found its target closed again. | The agent's descriptors took numbers in the program's table. | The same | `beside_dup2` |
| While the read waited for a silent server, other threads' `mmap` waited too. | It waited inside a session. | The same | `test_a_read_from_a_silent_server_holds_up_no_other_threads_mmap` |
| A signal's handler jumped out of the read. The position was at the end, and the buffer partly unfilled. | Signals were blocked only within each slice. | Those with handlers wait for the whole read, as in the kernel. | `handler_jumps_out` |
| A program with a write lease died of SIGIO at its own read. | The agent opened the file anew. | A descriptor with a lease is the kernel's to read. | `under_a_write_lease` |
| A filter that kills on `socket` killed at any long read. | The agent asked the node about the file. | A program that has installed a filter imports nothing. | `without_sockets` |

## In the node

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `umount` or `rm -r` failed, even just after the reader had exited. | The node kept the file, to read what no lender had. | It reads its copies for that, and has closed the file when `read` returns. | `test_a_disk_can_be_unmounted_while_a_heap_has_its_file`, `before_a_write_lease` |
| On FUSE, a new file took the name of an imported one. Every program then read old bytes in it. | Both were one inode to the kernel, and the node went on reading the old one. | The same | `test_a_file_that_replaces_an_imported_one_gets_none_of_its_bytes` |
| A job that had read 30 files ended while their server was silent, and its user's later jobs hung. | Each close waited on one of that user's 16 threads. | The same | `test_files_of_a_silent_server_that_were_read_hold_up_no_later_job` |
| Many readers of a silent server took all of the node's memory. | Each import's copying was bounded, but not their sum. | No file on a server is imported. | `test_readers_of_a_silent_server_leave_memory_to_others` |
| A full backing store ended a job that would have fitted. | The copies were written like evicted pages. | The heap refers to a page only once its copy is written. If a write fails, the unwritten copies go. | `test_a_reader_that_fits_needs_no_backing_store` |

An import no longer changes over to its copies, so that code went, with its three reasons: a failed check, a silent server and a quick disk.
`test_what_lenders_lose_is_loaded_again_without_the_file` shows that the copies are shared.

## What the next tester found

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An index that the job had changed in places was never lent again once its lenders had died. The fix above had caused that. | Runs are shared only whole, and a changed page has no copy. | The rest of such a run is lent like any heap. | `test_an_index_that_the_job_has_changed_in_places_is_lent_anew` |
| A read took minutes beside a job that faulted from the disk, and SIGTERM waited with it. | The copies were written only when no fault waited. | What a read waits for takes its turn with faults. | `test_a_read_gets_its_turn_on_a_disk_that_faults_keep_busy` |
| Just after an upgrade from 0.2.0, failing reads let a later writer end the job, and a full store ended it at once. | The late copying gave up, and still dropped the lease. | It keeps the lease, and tries again every 2 s. | None, since it takes a daemon of 0.2.0. It was checked by hand. |

## Rejected

| Option | Why not |
|---|---|
| Let the kernel read, and recognise the pages afterwards | It is exact, but every node would read the whole file. |
| Read on a thread with its own table of descriptors | It counts against `ulimit -u`, and the kernel copies the first 64 descriptors into its table. |
| Bound the waiting imports of servers' files | The reader would still wait where SIGTERM cannot end it, and each question about the file would take one of its user's threads. |

## Cost

- An index on a file server, on Btrfs or on ZFS is no longer shared when it is read into the heap, and nor is one that a program reads after it has started threads.
- Each long read opens the seal anew, which is 32 bytes for each megabyte of the file, and each 16 MiB wait until they are written. That was not measured.
- Copies that release 0.2.0 made may have passed no seal. So a job that it started shares none of them, and its file stays open.

## What is left

By reading: if a reader is killed in the middle of its read, the node closes the file a moment later. And a job that fits has its copies in the backing store, where they count when [a full one](../../docs/jobs.md) has to end a job.
