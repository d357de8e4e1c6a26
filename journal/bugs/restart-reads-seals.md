# A restart read seals again, and ended jobs if that failed

Found by the review of 0.2.0.

**How it showed.** A file server that paused for 5 s ended its jobs, and held up all others. So did a seal that had been replaced long before.

**Fix.** An inherited seal is not read until a page is checked, on the checker's thread. Its groups' digests must then give the fingerprint that the record has. Otherwise it counts as damaged.

**What lost.** Keeping the digests in the records would take 32 bytes for each MB, and would not help a job of 0.2.0.

**Tests.** `test_a_take_over_does_not_wait_for_a_server` and `test_a_restart_does_not_need_a_seal_that_has_been_replaced`.

**Cost.** The first page from the disk after a restart waits for one more read.
