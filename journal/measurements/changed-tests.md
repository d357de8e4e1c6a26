# Changed tests, read by somebody else

When a test is changed, somebody who did not write the change checks that it is as strict as before. These are the verdicts for the time since 0.4.0.
[open-bugs-tests](../decisions/open-bugs-tests.md) has those for earlier changes.

## Weaker, and restored

| Test | What it had lost | Now |
|---|---|---|
| `test_a_process_with_many_threads_stays_within_its_limit` | It waited up to 20 s for the bound. | It also reads at once. With the heap filled first, that fails: [a bug](../bugs/stack-tops-are-charged-late.md). |
| `test_a_working_folders_path_leads_to_it` | It waited for the path. The open bug's test had lost the look-up of the old name, the files' content and the control. | `test_its_path_is_right_just_after_the_renaming` has all three again. In a mount it failed 11 times of 12, by [the open bug](../bugs/mount-gives-a-wrong-working-folder.md). |
| `BusyJobsDoNotSlumpAfterwards` | Its slow jobs had moved to an open bug's test, with other seeds. Those three had come to pass, so nothing showed the bug. | That test has the first seed and length too, and dips to 72%. |
| A pool's evidence (66340c93) | Pages only had to be shared as a round began. The kernel's page of zeros had always counted. | [A read must meet a shared page](../bugs/pool-round-lacks-evidence.md). |
| `test_a_lost_lenders_pages_come_from_its_mirrors` | It had [got three more lenders](../bugs/second-copies-test-wants-all.md), after it had failed with 39% of five in use. Its second wait for copies is sound. | The case of five is back, with the mark of [the bug](../bugs/pages-lack-protection.md) that it met. It passed 12 runs of 12. |
| The pin in test_earlier_releases.py and upgrade_checks.py (bf934d10) | They waited for the index to be in memory, and no longer for it to be pinned. The old bound was wrong, since a part stays on the pinning node. | All that lenders host must be pinned too. |
| `test_pages_kept_by_choice_count_so_when_the_choice_changes` | After it became a unit test, nothing read `disk_faults_by_choice` of a real node. | `test_far_lenders_are_left_alone` demands that it counts. The change of the choice is tested only in the unit test. |

## The checkers

| Change | Verdict |
|---|---|
| bench/harness/proc.py | As strict. `signal_all` passes over a process that has gone, so its callers must judge the ends themselves. |
| docs/promises.md | `flushes` and `ends_on` promise more. **A strict volume's reads may now wait**, which is a weaker promise, and [an open bug](../bugs/strict-flush-waits-for-witnesses.md). |
| The same: a job is ended where it got EIO | The checker still accepted EIO from a job's read. It no longer does: `test_a_jobs_read_never_fails`. |
| checker/indexes.py | Stricter, about ESTALE and `preload`. The second was [too strict](../bugs/check-refuses-a-second-unpin.md). |
| checker/volumes.py, test_checker.py | Stricter: a killed daemon may lose no answered write, and fail no flush. Writes that were never answered are rightly not owed. |
| checker/jobs.py, the clients | See the pool's evidence, above. |
| test_promises.py | As strict. The mark accepts just what its `xfail` did. |
| src/sim/cluster, experiments | As strict. Simulated jobs are now tenants, as real ones are. Those of `Site` and `TwoJobs` are not, so their resident pages never sleep. |
| src/sim/epochs | As strict. The meter no longer charges a restarted node's first epoch with messages of its earlier life. |
| src/sim/paging | It judges at fewer moments, since it waits while a call is late or the loader is paused. It has more faults in return. All 14 of its mutants are still caught. |

## Other tests

| Change | Verdict |
|---|---|
| `SecondCopiesAreMadeAgainAfterACut` replaces a test on real nodes | As strict: the same cut and waits, and a bound of 2% for 10%. It fails in both seeds if `EndMirror` is not repeated. It loses the last rack, not the fullest. The old test passed 2 runs of 2. |
| test_sleepers.py waits 120 s for the lenders to fill | As strict. That is its set-up, and what it demands afterwards is unchanged. |
| `test_an_index_is_preloaded_at_round_trips_of_100_ms` | Its first case stays, as an open bug's. The other is a weak detector, as [its journal](../bugs/preload-fails-on-a-slow-network.md) says. |
| All other changes from 8bdfe7e3 to e7764627 | As strict. They add cases, move a test, or remove the mark of a fixed bug. |
| `test_lent_pages_outlast_a_cut_and_are_used_again_when_it_heals` has three more lenders too | As strict about the cut. Only its set-up waits for second copies. |
| A unit test replaces `test_pages_kept_by_choice_count_so_when_the_choice_changes` | As strict about the marks, but it does not reach the node's metric. The old test passed 5 runs of 6. In the other it counted one fault, against 519 or more before the fix. |
| test_small_processes.py replaces a script with Slurm | It has 150 processes of 2 MiB for 250 of 1, and no Slurm. With those sizes it passed 3 runs of 3 too. |
| A test of two tasks' peak replaces a script with three | As strict: it demands 94% of their sum for 92%, and has an upper bound. |
| test_own_stops.py waits 30 s for 5 | As strict. Without the fix the parent never hears. |
| `promise_as_0_4_0` no longer asserts a record's length | As strict. That only guarded its own rewriting, and the new fields lie behind the bytes that it keeps. |
| Two tests of test_unsaved_writes.py repeat a step of their set-up | As strict. Their assertions are unchanged. |
| The tests of a pin across an upgrade wait for `in_memory_bytes`, and for all that lenders host to be pinned | As strict as is right: `pinned_bytes` leaves out the pinning node's own part. |
| All other changes up to b709af26 | As strict. |
| `test_a_lost_lenders_pages_come_from_its_mirrors`, checked again | As strict, now that both sizes run. The old test had shown a real bug: its case of five lenders failed once in 12 more runs, and that of eight in none. |
| The tests of the lowest descriptor, of a reader with no room for a stream, and of a writer's pieces | Stricter. Each old case must now pass, and the open bugs have new ones. |
| test_small_processes.py's children call `mmap` for `malloc` | As strict. Fewer of them are attached by chance. |
| The repeated set-up in test_unsaved_writes.py, checked again | As strict about losses. With 2 and 11 forced retries, also after a part of the change, each case ends as before. It no longer shows that the *first* daemon takes a change, which nothing promises. |
| checker/indexes.py accepts a second `--unpin` | As strict as is right. It accepts one more message, and only after a failed `--pin`, which is judged by itself, or an `--unpin` that can have taken the pin. |
| test_rack_loss_after_restarts.py loses its mark | Stricter. Its waits are fixed, but nearly all copies are back after 2 to 5 of its 10 s. 26 runs of 26 met its bound, 15 of them on one or two cores. The worst reached 40% of it. |
