# Each open waits two seconds

**Open.** Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** For a day after an unsealed index was written, each `open` of it in a job takes 2 s, if its server keeps whole seconds, as Lustre does.

A job that opens a file ten times takes 20 s in place of a few milliseconds, even while it has the same file open. So does a mount's reader.

A job that fits should run at about its usual speed. No document names this wait.

**Cause,** from reading the code of 0.4.0: src/seal/change_watch.cc:84-87 sleeps for a whole tick at each opening, before src/files/indexes/indexes.cc:67 looks whether the index is known.

**A possible fix,** not yet tried: remember when the node first saw each identity, by its own clock, and wait only for what is left of the tick since then.

**Test.** `tests/bugs/indexes/each-open-waits-two-seconds.py` is expected to fail.
