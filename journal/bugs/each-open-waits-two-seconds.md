# Each open waits two seconds

Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** For a day after an unsealed index was written, each `open` of it in a job takes 2 s, if its server keeps whole seconds, as Lustre does.

A job that opens a file ten times takes 20 s in place of a few milliseconds, even while it has the same file open. So does a mount's reader.

A job that fits should run at about its usual speed. No document names this wait.

**Cause,** from reading the code of 0.4.0: src/seal/change_watch.cc:84-87 sleeps for a whole tick at each opening, before src/files/indexes/indexes.cc:67 looks whether the index is known.

**Fix** of `each-open-waits-two-seconds`. `settle` remembers when it first saw each of up to 4,096 versions, and waits only for the rest of that tick. The first opening still waits.

**Test.** `test_only_the_first_opening_waits_out_a_tick_of_whole_seconds` in `test_index_versions.py`.
