# A job was ended when a new index was renamed over its own

**How it showed.** The check of the promises ended one job with "the file has changed", 70 ms after the rename, on a busy hard disk. The job kept mapping the file again. By the code, 0.2.0 does it too.

**Cause.** Read-ahead can outlast its mapping, and so its lease. Such a read counts only if the file's ctime is still the same, and a rename or a `chmod` changes that.
The next mapping had taken the pages over meanwhile, and its fault had joined that read, so the read's failure counted as damage.

**Fix.** A read that fails is made again if the file has been leased anew since it began.

**Test.** `test_a_read_for_the_last_mapping_does_not_end_the_next_when_the_ctime_changes` failed 13 times of 16 without the fix. On an idle disk it did not show, since the read was over too soon.

**Cost.** Such pages are read twice more.
