# An old disk was served, and could become `ok` for good

**What remains is a [stated limit](../../docs/limits.md), and no open bug.** [stated-limits](../decisions/stated-limits.md) has the verdict. See `test_a_snapshot_of_the_machine_is_served_until_a_witness_objects` and `test_a_snapshot_is_served_for_good_if_no_witness_heard_of_the_later_write`.

Found by the review of 0.2.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Served while the witnesses were silent | The node had no evidence of its own | The root names its file, and the last commit is noted outside the store | `test_a_copy_is_served_only_once_witnesses_or_its_user_confirm_it`, `test_a_disk_that_is_written_back_in_place_is_refused_without_witnesses` |
| Served after a power cut of all nodes | Witnesses forgot | They write their records to their stores, half a second late | `test_witnesses_remember_through_a_restart_of_all_nodes` |
| `ok` after one more restart | Witnesses vouched for what an unverified run had told them | The root says where the unverified commits began, and only what is known up to there counts | `DoNotVouchForWhatAnUnverifiedRunHasToldThem` |
| `ok` after it had been written while cut off | Commits were compared by their count alone | Each run skips a random stretch of numbers, and the root lists the skips | `test_a_snapshot_of_the_machine_is_found_out_however_far_it_has_counted` |
| `ok` on the word of one witness that lagged | Any knowledge counted | Three or most must answer, and one must know this very commit | `DoNotVouchAlone` |
| By reading: no wait for witnesses after a slow start | The three epochs began before the node could ask | Only time in which it asks counts | `AreStillWaitedForAfterASlowStart` |
| Refused again after `accept-loss` and a kill | The new generation's first commit was told as an outdated run's, plus one | It is told only under the new run | `test_an_accepted_loss_is_not_told_as_a_commit_that_was_never_made` |

## Why a snapshot of the whole machine must be served

Take two machines whose witnesses are all silent. One was killed and restarted. The other was copied at the moment of that kill, ran on,
and was then put back. Every bit that either can read is the same, the notes and the file's identity included, so both decide alike. To
refuse the second is to refuse the first, and then the loss of other nodes would cost a volume and not only speed. A clock does not help:
a restart may take any time. So both are served as `unverified`, and the skips make sure that the second is found out by the first
witness that returns. One disk that holds both the store and the notes, put back block by block, is the same case.
If no witness ever heard of the later writes, it is never found out:
[strict-volumes.md](../decisions/strict-volumes.md) has the proof, and the kind of volume that waits instead.

## Choices

- **Skips, and not a list of runs.** A witness would have to say whose record it holds, which is a new message. Skips need none, so
  nodes of 0.2.0 still serve as witnesses during an upgrade. The root keeps the last 128, and always the one where an unverified stretch began.
- **A witness is heard before it is told.** It keeps the higher number, so the old disk's would replace the evidence.
- **The device is no part of a file's identity.** XFS derives its `f_fsid` from the device's number, which can change with a boot. An inode
  number with a birth time in nanoseconds tells file systems apart too. Without birth times, a copy that gets the same inode is noticed only by the notes.
- **Confirming a copy makes no commit.** The original would then be outdated, with the same content. The note holds the new identity until the next commit does.
- **No flush waits for the note,** which is on another disk. It goes to the kernel at once, and is not synced. One that lags only notices less.
- **A refused file is not loaded.** Its cleaner could otherwise commit.

## Cost

A copied file waits for witnesses or for `accept-loss`. A volume that nobody can vouch for stays `unverified`, where it was called `ok` after a
restart. Each commit writes 128 bytes on a worker, and a witness syncs twice a second while it hears news. The new fields lie in bytes of the root that were
zeros, so the format's version stays 1.

## The disk that a written snapshot had replaced

A tester of the operator's tools saw, by reading, that this disk was `ok` or `outdated` by chance. The snapshot's node passed on its own last commit as evidence, and the two disks' random skips
decided which was higher. Each lacks saved writes of the other. So a run that has made commits and is then found out now passes on a number beyond all of its generation.
`test_a_disk_that_lacks_the_writes_to_a_snapshot_is_refused` fails without that, 99 times in 100.

A run that has made none cannot tell its file from a true ancestor of the other disk, which must stay good. So chance still decided if the node restarted between its last write and the first answer.
The other disk could tell, but a witness keeps only the highest number. A skip now ends at a number that grows with the date, so the snapshot's writes, which came later, are the highest.
The same test has that restart as a second case. A clock that is behind falls back on a random skip, and then on chance.

**KW6.** An ordinary volume on a snapshot of its machine serves old data while witnesses are silent. Shown impossible unless the start waits for witnesses.

**KW7.** If no witness heard of the later writes, that snapshot is served for good, as `ok`. Shown impossible unless a flush waits for other nodes. See [strict-volumes](../decisions/strict-volumes.md).

**KW27, fixed.** After a written snapshot with a clock that is behind, chance picked the disk that counts as newest, since a witness keeps only the highest number. An outdated file now also tells its last commit, if that was made unverified.
Witnesses keep it in a second record, and the other disk is refused if it has skipped that number. Witnesses of 0.4.0 keep none, and a snapshot for which others had vouched still relies on its clock.
`RefuseADiskThatLacksTheWritesToASnapshotWhoseClockWasBehind` shows it in the simulator.
