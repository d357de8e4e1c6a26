# A heap depended on the sealed file that it had been read from

Found by the review of 0.2.0.

**How it showed.**

- Where there is no lease, a job that read a sealed file, changed it and saved it in place was ended halfway, and the file was lost.
- With a lease, `O_RDONLY | O_TRUNC` ended a job that had only read the file. So did `touch`, if the copy that it set off took 40 s.
- `truncate` failed with EAGAIN on such a file, even after its reader had exited.

**Cause.** An import's pages had the file as their only copy on disk until a writer appeared. No lease holds off every writer, and
none holds one off for longer than 45 s.

| Option | Why not, or why |
|---|---|
| Import only leased files | It leaves the second and third case, and a large index still cannot be saved in place. |
| Import only files that cannot be written | That takes `chattr +i` or a read-only file system. A server's file can always be removed. |
| Import nothing | Each job would lend its own copy of the index, and have its own resident one. |
| Copy each page to the scratch before `read` returns, and do not lend the copy | Chosen. The file and its shared pages are then only a cache. |

**Fix.** The node answers an `import` once its pages have copies, and otherwise leaves the read to the kernel. A copy goes with the
last page that refers to it. An import takes no lease. The agent imports 16 MiB at a time, since its other calls wait meanwhile.
An import that release 0.2.0 made is copied when it is taken over, and keeps its lease until then.

The first version left the read to the kernel whenever a page failed its check, and so let silent damage through. It now does that only
if the file has changed or the seal is damaged, and otherwise ends the job (`test_a_read_gives_no_byte_that_differs_from_a_good_seal`).

**Tests.** `test_a_change_on_the_server_ends_a_mapper_and_no_reader`, `test_a_heap_that_was_read_from_it_stays` and
`test_no_writer_of_a_file_that_has_been_read_waits_or_is_refused` failed before. `CopyTest` has the parts.

**Cost.** The read fetches all of its pages, and runs at the speed at which the node's disk writes. Each job takes the index's size in the
backing store, as it does with an unsealed file, and does so even if the index then stays resident.

**Found later, by the tests on NFS.** A page that left the buffer while the copies were made had none, and for that one page all 16 MiB were left to the kernel.
The bytes were right, but no longer shared. An import now takes the longest stretch that has copies (`ABufferThatHasMoreRoomAfterwardsGetsWhatWasCopied`).
