# An idle writer after `chmod` ends the mappers of a local index

`look-after-chmod-ends-a-mapper` was found by the tester of clients, under load, and is open. It breaks J7 and I9, and is the other order of [a fixed bug](bug-replacement-ends-job-after-a-look.md).

**How it shows.** A job maps an unsealed index on ext4. The file gets a new mode. Later somebody opens it with `O_RDWR`, as SQLite does, and writes nothing.
The job is ended at the next page that its node has not read before. No daemon restarts.

**Cause.** By the code: `ChangeWatch` does not ask for `IN_ATTRIB`, so it has not accepted the new ctime when `IN_CLOSE_WRITE` comes. It can then no longer tell who moved that.

**Test.** `test_a_mapper_outlasts_a_new_mode_and_a_later_open`.

**Why it stays.** To accept the ctime at `IN_ATTRIB`, the node must know that no writer has the file mapped and has put its mtime back. Only a lease tells, and that [fails a writer](bug-look-at-index-fails-a-writer.md) who comes just after `chmod`. Nothing was built.
