# Copies miss a change

Found by the tester of reads, in the [check of `sendfile`, `splice` and `copy_file_range`](bug-reads-pass-the-seal.md).

**Open.** Both cases gave status 0, as they do in 0.4.0, where `read` ends the job.

- An index was cut between two calls. The next one gave 0, which was not checked, and the program took that for the end.
- A server's unsealed index was written during one call, so `shutil.copyfile` had the old start and the new end. The check came afterwards. It found nothing in the history of reads, and went on with the new version.

**Test.** `test_an_index_is_cut_between_two_copies` and `test_one_long_copy`.
