# An ended job kept its `flock`

**Found** by the tester of NFS, as `ended-job-keeps-its-flock`. `dead-process-keeps-its-flock` is the same on a local disk.

**Cause.** After any record lock the agent showed the program's own descriptor, which the node kept.

**Fix.** The agent always shows that one, and the node opens the file anew before it answers.

**Cost.** None that was measured.

**Test.** `test_the_node_keeps_no_flock_of_a_process_that_has_gone` in `test_index_versions.py` fails on 0.4.0. `test_the_node_keeps_no_lock_of_a_file_that_root_cannot_open` has NFS.
