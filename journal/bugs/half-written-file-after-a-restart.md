# After a restart, a job reads a half-written local index

**Fixed:** [an opening never changes its version](../decisions/openings-keep-their-version.md), so no word from the watch means changed. `test_or_its_reader_has_opened_it_while_no_daemon_ran` and `test_or_on_one_that_is_full_of_different_indexes` pass. What follows is the state of 0.5.0.

**Partly fixed.** Found by the tester of clients, in [the fix for servers](job-reads-a-half-written-file.md).

**How it shows.** A job has read the start of a local index without a seal, and the daemon restarts. A program then rewrites the index in place, with a release that starts alike.
The job overtakes the writer, gets new bytes and then old ones, and has status 0. The manual says that it has seen one version. Without the restart it is ended.

**Cause.** The new daemon has no watch on the file. `OneRead::adopt` takes a new mtime for a write only on a server. Elsewhere it goes on if the file has all that was read, even while a writer has it open.

**Fix.** A node that refuses a file for its writer now says so, and after a new mtime the job is then ended. A reader that has no daemon at that point waits for one, since only a lease shows a writer.

**Cost.** After `touch`, a reader stands still while its daemon is away, and is ended if that lasts 150 s.

**Test.** `test_a_job_overtakes_the_writer_of_a_local_index`.

## A writer that closes the file between its pieces

After a restart, the job then went on with the file as it was, as a new `open` would. So did one that had lost its streams, as by `closefrom`, since the watch went with the handle.

**Fix.** Each version that an agent opens gets a one-shot inotify watch in an instance that passes from daemon to daemon (`WriteMarks`). The kernel removes it at the first write. A node that does not know a reader's handle answers by whether that watch is still there.

| Option that lost | Why |
|---|---|
| Doubt each new mtime that no daemon had watched | It was built. It ended readers after a restart and `touch`. |
| Pass on the instance of `ChangeWatch` | A daemon can die between reading an event and recording it. |
| Know `touch` by its equal atime and mtime | The next read of the file, by anybody, moves the atime. |

**Cost.** One more inotify instance for a daemon, and a watch for each such file. Up to 512 of a user's stay after their last reader. `touch -m` now [ends a reader](new-mtime-alone-ends-a-reader.md) after a restart, as it does without one.
A file gets no mark if it is opened while no daemon runs, until its first read from the next one, or if the kernel has no watch left.
The tester of this fix found that a node with no descriptors left for the user set none either. It now holds such a file just long enough for that.
The next tester found that the marks of handles counted among the 512. On a node that was full of different files, any further `open` took a reader's mark away. They no longer count.

**Test.** `test_a_writer_closes_the_index_between_its_pieces`, `test_or_its_reader_has_closed_its_streams`, `test_a_writer_is_between_its_pieces_on_a_full_node`, `test_or_on_one_that_is_full_of_different_indexes` and `test_but_its_reader_outlasts_touch_and_restarts`.

**What remains.** A reader whose file has no mark still goes on between a writer's pieces. Expected to fail: `test_or_its_reader_has_opened_it_while_no_daemon_ran`.
A reader without a handle also loses its mark once 512 later ones of its user have no handle either, and sooner if the file had its mark before. Expected to fail: the case of 600 files in `test_or_on_one_that_is_full_of_different_indexes`.
