# Closing what remained of volumes' wrong answers

**Result.** Five bugs had each been fixed but for a remainder, for which the journal saw no cure. A new format and an id in the URI close them.
A lone read of a strict volume takes about 370 µs in place of 14, and no volume goes back to 0.5.0.

| Remainder | What the earlier proof overlooked | Fix |
|---|---|---|
| [A snapshot revives a namesake](../bugs/snapshot-revives-a-namesake.md) | The client knows which volume it means. | The URI has the volume's id. |
| [A clone whose clock stood still](../bugs/clone-of-a-strict-volume.md) | The lease was there only for speed. | A read waits for a round that began after it came. |
| [Both roots are gone](../bugs/torn-root-beside-a-damaged-one.md) | 0.4.0 refuses a version that it does not know. | Version 3, whose draft can be read alone. |
| [The last file of changes is cut short](../bugs/emptied-run-dir-hides-lost-writes.md) | The length can lie in that file, and need not go to the store. | It does. |
| [0.4.0 crashed, and the file was moved](../bugs/incomplete-is-forgotten.md) | Where nothing can tell, the volume can say so. | It is `incomplete`. |

## Choices

**An earlier volume's id is derived, and not drawn.** One that was drawn at the first commit would change the URI in `volume list` under its user, and a backup from before would get another.
A generation is a time in microseconds, so it serves. Volumes of 0.1.0 have none, and all share one id. That still tells them from any later volume.

**The version rises with the first commit, and not at the opening.** So a volume that is only read stays as it was, bit for bit. A crash inside that very commit leaves a draft of version 3 beside roots of version 1.
If 0.4.0 then wrote on, and both roots were destroyed, the draft would be old. That takes going back two releases, which the manual rules out.

**A draft that no root vouches for is only read.** Its data may never have been synced, and such pages give EIO. The first version, 0686940c, copied it over both roots, as it does a vouched one.
That was wrong, as reading it again showed: after a crash before a commit's first sync, a passing failure to read the two sound roots would have replaced them with an unfinished commit.

**How a moved file is known.** The first try compared the root's origin with the node, and failed on the real fixture: 0.4.0 wrote no origin. The test that it replaced had imitated 0.4.0 by erasing a slot of a newer file, and would have passed.
The node's own note of the generation now decides. A node without `--state` loses its notes in a reboot, so there such a file is `incomplete` without a move. One `accept-loss` ends that.
0.1.0 and 0.2.0 kept no notes, so all their files would count, at every upgrade. They are left out.

**The length is a change that no volume can have,** at the head of the file. So files of 0.5.0 need no other reader. The promise in `run_dir` now changes only with each new file, and not with each write.

**Files of 0.5.0 have no length, which a test with the real release showed to be a remainder.** One that was cut short and then moved passed for whole, and a FLUSH succeeded.
Refusing only a file that ends inside a change would miss a cut between two. So such a volume is `incomplete` whenever its promise is known only from the copy in its own file, even if nothing was cut. Its writes are still taken over.
An upgrade in place has the promise in `run_dir`, and is not touched.

**A missing draft is no sign of 0.4.0 by itself.** A volume that 0.5.0 had created and never saved to has none either, and was `incomplete` after a renaming. Its root has an origin, which now clears it.

## Cost

Five nodes with `nvme` disks, on a machine with a load of 60 on 32 cores. Each figure is the median of 1,000 requests of 8 KiB to a strict volume, one at a time. The releases took turns.

| µs | 0.5.0 | Now |
|---|---|---|
| A read of a cached page | 10, 14, 16 | 372, 357, 392 |
| A write without FUA | 67, 88, 83 | 60, 54, 59 |

Reads that are in flight together share a round. A strict volume no longer waits 0.55 s after a start. Reads of ordinary volumes are as before.
