# An idle writer after `chmod` ends the mappers of a local index

`look-after-chmod-ends-a-mapper` was found by the tester of clients, under load, and is partly fixed. It breaks J7 and I9, and is the other order of [a fixed bug](replacement-ends-job-after-a-look.md).

**How it shows.** A job maps an unsealed index on ext4. The file gets a new mode. Later somebody opens it with `O_RDWR`, as SQLite does, and writes nothing.
The job is ended at the next page that its node has not read before. No daemon restarts.

**Cause.** `ChangeWatch` did not ask for `IN_ATTRIB`, so it had not accepted the new ctime when `IN_CLOSE_WRITE` came. It could then no longer tell who moved that.

**Fix.** The watch accepts a new mode, link or name as soon as its tick has passed, within about 50 ms. That takes [a lease for a moment](look-at-index-fails-a-writer.md), which the next read of a page would have taken anyway.

**What is left.** An opener that comes within that time, or has the file open across the change, still ends the job. It could have written through a mapping and put the mtime back, which gives the same events and times.
An opener that is still there ends readers too.

**Test.** `test_a_mapper_outlasts_a_new_mode_and_a_later_open`. The cases with a pause fail without the fix, and the last is expected to fail. So is `test_a_reader_outlasts_a_new_mode_beside_an_idle_writer`.
