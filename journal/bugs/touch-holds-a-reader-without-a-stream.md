# `touch` holds up a reader that can get no stream

**Gone:** a reader no longer waits to ask whether the file was written. It [is ended](harmless-change-ends-a-reader.md) at once. What follows is the state of 0.5.0.

**Partly fixed.** Found by the tester of [the fix for half-written files](half-written-file-after-a-restart.md), which has caused it.

**How it shows.** A process reads an index without a seal, and cannot connect to its node: it has changed its root, or has no free descriptor. After `touch`, its next read stands still.
By the code, the job is ended 150 s later. Before that fix it went on.

**Cause.** `OneRead` takes that for a daemon's restart, and waits to ask whether the file was written. Under a `ulimit -n` below about 256, a process could get no stream although it had free numbers: each lane has its own, and the first lane's could lie above the limit.

**Fix.** A process takes the lanes whose numbers are below its limit first. The tester of that fix found that a thread still kept a lane without a number, if all others were in use when it came. It now chooses again at each try.

**What is left.** A process that has lost its streams, and has no `/proc` in its root or no free number in the top eighth of its table. Going on without the answer would bring back the wrong bytes.
It cannot look for a writer itself: a lease needs the file's owner, would be on the program's own descriptor, and misses a writer that is between its pieces.

**Test.** `test_a_reader_with_no_room_for_a_stream_outlasts_touch`, whose case with a full table is expected to fail, and `test_more_threads_than_streams_outlast_touch`.
