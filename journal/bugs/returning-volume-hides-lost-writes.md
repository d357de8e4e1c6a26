# A volume that comes back hides lost writes

**Fixed.** Found by the tester of the volumes' fixes, with random crashes, full disks, renamings and moves. It broke V2.

**How it showed.** A volume on a full disk was moved to another node with its file of unsaved writes. It took a write there, and that daemon was killed. It was moved back without the newer file, and a FLUSH succeeded. Renaming it there and back did the same.

**Cause.** The first node still had its own promise, of the same commit. So it ignored [the copy in the volume's file](emptied-run-dir-hides-lost-writes.md), which counted one file more.

**Fix.** The copy also counts if it needs more files than the node's promise.

**Test.** `test_nor_do_they_where_the_volume_has_left_a_promise_before`.

## Two tests could fail by chance

On a full disk, a daemon that has taken over unsaved writes takes further ones only until its first commit fails. With no client, that is about 0.15 s after `cluster restart` returns.
`test_changes_outlive_several_daemons_on_a_full_disk` and `test_some_files_of_writes_do_not_pass_for_all_in_a_new_run_dir` had to connect within that time, or their set-up got ENOSPC, which is a right answer. That step now starts another daemon if it comes too late. What they demand is unchanged.
