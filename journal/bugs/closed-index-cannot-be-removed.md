# Closed index cannot be removed

Its reproducer was `closed-index-cannot-be-removed`.

**Fixed.** Found by the tester of NFS. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job that has closed an index on NFS cannot remove its folder: `rmdir` and `rm -r` fail with "Directory not empty".

That fails a pipeline that cleans up a temporary index. The job has read only a part of it, and the server is 2 ms away. It happens after `munmap` too.

The folder should go, as it does without `--index`.

**Cause,** from reading the code of 0.4.0: the node still has the file open, so the NFS client renames it to .nfsXXXX in place of removing it. `close` does not wait for the node (src/agent/files/index_reads.cc:115), whose loads and read-ahead keep its descriptor (src/files/indexes/index.cc:19) until they have ended.

**Fix.** In a job, `rmdir`, `remove` and `unlinkat` wait for up to 2 s if only such files are in their way. That covers `munmap`, and a reader that has exited, at no cost to any call that succeeds.
Having `close` wait for the node would cover neither, and would slow every close. The first version still failed `shutil.rmtree`, which had listed the file just before it went, so removing one that has gone now succeeds.

**Cost.** Where the program itself keeps a removed file open, the call fails 2 s later, once in 12 s. A program outside the job, or a server that needs over 2 s for the node's last reads, still gets the error.

**Test.** `test_the_folder_of_a_closed_index_can_be_removed`, in the guest, fails on 0.4.0.

**Test of what remains.** `test_a_program_outside_the_job_can_remove_it_too`, in the guest.

## Unmounting

The same moment made `umount` fail with EBUSY just after `close`, on any file system. It showed once, as a failure of `test_a_disk_can_be_unmounted_while_a_heap_has_its_file`, which had passed only because the node was usually quicker.
`umount` and `umount2` in a job now wait in the same way, unless they force. `test_unmounting_waits_for_a_node_that_is_late_to_close_an_index` pauses the daemon, and failed before.
