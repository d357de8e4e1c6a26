# A worker lost the seal when its parent closed the file

**Found** by the tester of indexes, as `worker-loses-seal-when-parent-closes`. It read two versions.

**Cause.** Without a handle it read the file unchecked, and took a new ctime for harmless.

**Fix.** A reader checks the seal itself: see [one version for each opening](../decisions/one-version-for-each-opening.md). That also fixes KW3, the unchecked reads beside a silent daemon.

**Cost.** Such reads are hashed in the process.

**Test.** `test_a_worker_keeps_the_seal_when_its_parent_closes_the_file` in `test_index_versions.py` fails on 0.4.0. So does `test_a_reader_checks_the_seal_itself_while_its_daemon_stands_still`.
