# Damaging disk raises no alert

This was `damaging-disk-raises-no-alert`. Found by the tester of the site's tools. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A backing store that returns wrong bits ends every paged job, and no tool of the operator's shows it.

Three jobs in a row end with "a page could not be read back". `pagelend_disk_errors_total` stays at 0, so `PagelendDiskErrors` never fires, and `status` has no line "Disk errors". A scheduler keeps sending jobs to that node.

That alert means "a backing store is full or failing, which ends jobs", and `status` shows "whatever is wrong".

**Cause,** from reading the code of 0.4.0: src/store/disk.cc:216 counts only requests that the kernel fails. A page that fails its checksum (src/store/scratch_file.cc:63) is counted nowhere.

**Fix.** A page of a job or a volume that fails its checksum counts among the disk's errors. One whose slot was freed or rewritten during the read does not, or a sound disk could raise the alert.

**Tests.** `test_a_bad_disk_ends_the_job` and `VolumeTest.ADamagedPageIsHealedByWritingIt`.
