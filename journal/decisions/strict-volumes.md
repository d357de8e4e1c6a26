# A volume on a snapshot of its whole machine

**Result.** No volume that flushes alone can notice a snapshot of its whole machine. A *strict* one has its witnesses agree on each commit, which cost a flush about 1.3 ms.

**Partly replaced** by [volume-format-3](volume-format-3.md): reads now ask the witnesses too.

A tester saved a write on a node that was cut off, put the whole machine back to a snapshot from before, healed the cut and restarted it. The volume gave the old data, and was listed as `ok`.
The manual had promised that a snapshot is found out once a witness answers.

## No ordinary volume can tell

An ordinary volume makes two promises. (A) A flush succeeds without other nodes. (B) After a crash, the volume is served again. Take two histories that are the same up to a moment *t*, when the node is cut off and a snapshot is taken.

1. The node crashes at *t*. Later the cut heals, and the node starts.
2. The node runs on, and by (A) confirms a flush. Nothing that it sends arrives. It is put back to the snapshot, the cut heals, and it starts at the same time as in 1.

At that start, every bit on the node is the same in both, since the snapshot is of the whole machine. So is every bit on every other node, since none has received anything since *t*. So are the clocks. Whatever
the cluster then does, it does in both. By (B) it serves the volume in 1, and so it serves old data in 2.

To escape, either something that snapshots leave out must change with each flush, or (A) must go. A TPM's counter is slow, wears out, and in a VM is part of the snapshot. A VM's generation id says that there was a restore on some hypervisors, and
nothing of a restored disk. The brief demands (A). So the limit stands in the manual, `test_a_snapshot_is_served_for_good_if_no_witness_heard_of_the_later_write` shows it, and `--strict` gives up (A).

## The design

The witnesses hold one register for each volume, as the acceptors of Paxos do. Its value is the *mark* of the newest commit. A mark is random, and a root has its own and its parent's.

1. A node that finds the volume **asks** the witnesses, and then **claims** a higher term. Both need R answers from witnesses that know the volume. The newest note among them must be of the root's mark or its parent's.
2. It **tells** them the root's mark in that term, and serves the volume once W have it.
3. Each commit is synced, and then told. Its flushes are answered, and the next commit begins, once W have it. Each connection repeats the last note, and waits for W.

Of n witnesses, W is a majority and R = n + 2 − W: three and three of four, or two and three of three.

**Why it is right.** Say that a flush was answered for mark *m*, so W witnesses had synced it. Any later R have two of them, so one that has not been put back. It answers with that note or a later one.
A later note of the same term is of a descendant of *m*. A later term was claimed from R witnesses too, of which a sound one either had *m* already or would have refused it afterwards. So by induction that term's file had *m*, and all
its notes are of *m* or its descendants. A file that passes has the newest note's commit, and so has *m*.

The newest disk always passes, since it is never more than one commit ahead of a note that W have.

| Event | Why it changes nothing |
|---|---|
| A witness dies | It answers only after its sync. A new daemon first writes and syncs again what it has read, which may have come from the kernel's cache. |
| It is wiped, replaced, full, or its record is torn | It does not know the volume, so it does not count. Only a node that has passed step 1 enrols it, in a message for the very life that has just said so. A dead node's late message cannot. |
| A witness's disk moves to another witness's address | A record names the address at which it was made. |
| The key changes, or the owner's address | Neither is in a record. The volume is known by its name and a random id. |
| Deletion | It is a note, made before the file goes. An old copy is [not noted first](../bugs/strict-delete-revives-old-copy.md). A namesake has another id. |
| History forks | Only a commit that no flush was answered for can be left behind. Its mark is then neither the newest nor its child. |
| `accept-loss` | Step 1 without the comparison, and then a commit. |
| The witnesses change | All new ones are enrolled. One commit then names both sets, and needs a quorum of each. So a file from before it is refused by the old set, for good. The next commit names the new set alone. |
| An earlier release | The root has version 2. Release 0.3.0 lists the volume as unusable, and its daemon does not know the command's verb. |

## What lost

All were compared on paper.

| Option | Why not |
|---|---|
| Wait for the ordinary witnesses | They are the next nodes on the ring, so those of a write and those of a restart need not meet. They know a volume by an address, and count an empty disk as an answer. |
| Majorities of three | One witness that is restored with the owner, as from one night's backup, breaks it. A fourth witness costs one datagram. |
| All witnesses for every flush | It survives the restoring of all but one, but any restart of one stops the volume, and one that is gone cannot be replaced safely. |
| Commits that run ahead of their notes | A root then needs its whole ancestry. The ordinary skips give that only very probably, and for 128 runs. Waiting makes the test two comparisons. Its price is that nothing is saved during a cut. |
| A flush that fails after a while | A file system on the volume would go read-only for a cut of seconds. A connection does fail, since that is the only place where NBD has a message. |
| Replacing silent witnesses automatically | Each change needs a quorum of the old set anyway, and a cut would move all volumes about. |
| Turning the ordinary checks off for strict volumes | Only they relate a volume to a namesake that was lost with its disk. They can only refuse more. |

## Checking it

`tests/unit/sim/quorum_test.cc` runs the real owner and witnesses on the simulator's network, with loss, repeats and packets that are 3 s late. In its storm the owner boots from any state that its disk has had, one witness does too, and any is
killed, wiped, cut off or replaced. It runs 200 seeds, and 20,000 passed once. Each of these changes, made in turn, fails it:

| Change | Caught by |
|---|---|
| R is a plain majority | The storm, and two other tests |
| A wiped witness counts | The storm, and one other |
| The parent's mark does not pass | The storm, as a refusal of the newest disk |
| Telling without a claim | Two running copies both flush |
| Answering before the sync | A power cut of all witnesses |
| The former witnesses are not needed | A change with two of them dead |

I had expected the storm to catch the last two. It did not, so they got tests of their own. Its first version made one change of witnesses in 300 seeds, which its counts showed.
Real nodes found one bug: while a round was stuck, the witnesses that had answered were not asked again, so after 5 s the state named them as silent too.

## Cost

One client writes 8 KiB at random and flushes, on five local nodes. These are the medians of FLUSH in three alternated runs, of 300 flushes each and 40 for `hdd`. The machine's 32 cores had a load of about 50, so the tails say nothing.

| `--disk` | Ordinary, ms | Strict, ms |
|---|---|---|
| `none` | 3.2, 3.3, 2.0 | 3.2, 3.5, 3.4 |
| `nvme` | 2.0, 2.0, 1.7 | 3.1, 3.3, 3.1 |
| `hdd` | 49.2, 49.1, 49.1 | 50.3, 50.3, 50.8 |

That is about 1.3 ms: a round trip, and the third quickest of four real `fdatasync`s. A witness's record is no page data, so it does not pay the simulated delay. On real hard disks, expect a write and a sync more than the
ordinary three of each: 64 ms against 48. That was not measured. A connection takes about 1 ms longer. An idle strict volume sends four datagrams a second, and causes no write.
