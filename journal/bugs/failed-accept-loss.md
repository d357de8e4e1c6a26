# An `accept-loss` that failed made the newest disk outdated

Found by a tester of operations. The disk was full, so the command failed, but the log went on trying its commit. When that succeeded, witnesses were told of a new
generation that the node did not take for accepted. Both the old disk and the newest were then refused.

A refused volume has no clients, so it is now closed when that commit fails, and nothing has changed. One that is being served must go on saving. There the
acceptance takes effect with the commit, and the error says so. Committing once more under the old generation was rejected, since that could outcount the newest disk.

The two tests are named `test_a_loss_that_could_not_be_accepted_*`. There is no cost.

If a sync fails, the new root may be in the file, and nothing can take it back. The error and the manual now say so.

**A damaged map.** A tester of the operator's tools saw, by reading, that `accept-loss` succeeds on such a volume, which was refused again after a restart: a damaged map allowed no commit.
It now allows this one, which gives the root a new id and keeps its pointers, so what is lost stays an error. `test_the_loss_of_a_damaged_volume_is_accepted_for_good` fails without that.

It was first left so, for fear of writing roots on a failing disk. But a commit keeps one sound root at every step. An acceptance in the notes alone would be part of a snapshot of the machine, which
would then pass for the newest. The cost is that the loss can no longer be accepted while the disk refuses writes, as for any other volume. Copy the file to a sound disk first.

**That fix first lost data.** It mended the roots of such a volume as it was opened. A tester of volumes left a commit unfinished, and made the main root unreadable for a moment. The spare, whose map was never written, replaced it.
Now a spare root with a damaged map allows no write at all, and there the acceptance still lasts only until a restart, as the command says. Nor is a root told as saved before both copies agree, which
had got the good disk refused afterwards. `test_an_unfinished_commit_never_replaces_a_main_root_that_was_misread` fails without these.

## Still open: a damaged map and main root

There the acceptance lasts only until a restart. The volume is read-only either way, and `accept-loss` opens it again.
`test_the_loss_of_a_volume_with_a_damaged_map_and_root_is_accepted_for_good` is expected to fail. None of these was built.

| Where to record it | Why not |
|---|---|
| In the main root | It may only have been misread, and be the one that leads to all the data. |
| In the spare | It may be the only sound root, and a power loss can tear the write. |
| In the node's notes | A snapshot of the machine would pass for the newest. |
| In a third root | That is another format. |
| In the draft root | It counts only while neither root is whole, and may be the last copy of the main one. |

**KE63, open.** With a damaged map and main root, `accept-loss` lasts only until a restart. It needs a third root. Expected to fail: `test_the_loss_of_a_volume_with_a_damaged_map_and_root_is_accepted_for_good`.
