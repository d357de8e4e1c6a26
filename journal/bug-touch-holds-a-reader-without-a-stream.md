# `touch` holds up a reader that can get no stream

**Open.** Found by the tester of [the fix for half-written files](bug-half-written-file-after-a-restart.md), which has caused it.

**How it shows.** A process reads an index without a seal, and cannot connect to its node: it has changed its root, or has no free descriptor. After `touch`, its next read stands still.
By the code, the job is ended 150 s later. Before that fix it went on.

**Cause.** `OneRead::open_new_version` takes that for a daemon's restart, and waits to ask whether the writer has left.

**Why it stays.** Going on without the answer would bring back the wrong bytes. The process cannot look for a writer itself: a lease needs the file's owner, and would be on the program's own descriptor.

**Test.** `test_a_reader_with_no_room_for_a_stream_outlasts_touch` is expected to fail.
