# FLUSH confirmed writes that had died with the last daemon

Found by the review of 0.2.0.

QEMU wrote a page, the daemon was killed and restarted, and QEMU connected again by itself. Its FLUSH succeeded, and the page held its old
content. Answered writes are in the daemon's memory alone for up to a second, and the next daemon did not know that there had been any.

Before a write is answered, the daemon now notes in `run_dir` which commit will save it. A daemon that finds an earlier commit fails FLUSH with EIO: once on
each connection that is made before some client has had the error, as Linux does for `fsync`. The note lasts through further restarts until
then. It goes with the machine, as the clients do. If it cannot be written, the write is saved before it is answered.

Keeping the writes themselves would be better for the client. It takes a second copy of up to a second's writes, inside the node's memory,
or a map in the holder that can be replayed. That was not built.

The first write of each commit waits for one small write on a worker. Writes with FUA do not. A client that connects only after another has had the
error is not told.

`test_a_flush_fails_once_if_answered_writes_died_with_the_daemon` fails without the fix.

**A second way.** A tester of the operator's tools restarted a daemon whose disk was full. The first FLUSH then failed with ENOSPC, which tells a client to wait and try again, and that
counted as telling it of the loss. The next FLUSH succeeded. Now only a FLUSH that would succeed tells of it.
`test_a_flush_that_fails_anyway_does_not_stand_for_word_of_lost_writes` fails without that.

**A third way.** The same tester moved a full store to a larger disk, and ran `accept-loss` on the copy as the manual says. That cleared the note too, as if it were the operator who
had to write again. Now only a FLUSH clears it, so a client may get one EIO after `accept-loss`. `test_accepting_a_loss_does_not_stand_for_word_of_lost_writes` fails without that.

**A fourth way.** A tester's client gave up its connection while the node stalled, and repeated its FLUSH on a new one. The closed connection had used up the error. Now it counts only once the
kernel shows that a client has read all that it was sent.
`test_a_client_that_has_gone_does_not_take_word_of_lost_writes_with_it` fails without that.
At first the node looked for that only every 10 ms, and the round `flushes` failed on connections that were made within that time. It now also looks as each client connects.

**That fix repeated the error.** A tester of volumes ran `qemu-img bench`, which exits at the error with later replies unread, and it failed run after run. The kernel does not say how far such a client has read.
Now the connection sends nothing after the error until the client has read it. That delays its next replies by up to 10 ms, once. `test_a_client_that_reads_no_more_than_word_of_lost_writes_has_had_it` fails without that.

**A false error after a restore.** A tester of the operator's tools stopped a node, restored a backup and accepted the loss. The first FLUSH failed, which makes a mounted file system give up.
The note had stayed after its commit was saved, and the older file looked like a daemon's loss. The commit now clears the note, which costs one more small write on a worker. No FLUSH waits for it, but the next write may.
Comparing with the node's last noted commit would cost nothing. That was rejected, since a refused volume notes commits that it never made.
`test_no_flush_fails_after_a_backup_was_restored` fails without the fix. A daemon that is killed between a commit and that write still leaves the note.
A tester of that fix found that a loss which had been told left a commit in the note too. It no longer does, which is that test's second case.

**Replaced.** No such rule is sound, and the tests of this one went with it. [Answered writes now outlive their daemon](../decisions/unsaved-writes.md).
