# Copies miss a change

Found by the tester of reads, in the [check of `sendfile`, `splice` and `copy_file_range`](reads-pass-the-seal.md).

**Fixed.** Both cases gave status 0, where `read` ends the job. Release 0.4.0 checks no such call.

- An index was cut between two calls. The next one gave 0, which was not checked, and the program took that for the end.
- A server's unsealed index was written during one call, so `shutil.copyfile` had the old start and the new end. The check came afterwards. It found nothing in the history of reads, and went on with the new version.

The second showed on NFS and FUSE, and for a local file after a restart of the daemon.

**Fix.** A call that gives 0 is checked too. Without a seal, the range that a call asks for is read into the history first, so a new version must have those bytes. Ending the job on any new time would end it on `chmod`.

**Cost.** One more pass over an unsealed index, from the cluster's copy. A change to bytes that were asked for ends the job, even if the call has not copied them yet.

**Test.** `test_an_index_is_cut_between_two_copies` and `test_one_long_copy`.
