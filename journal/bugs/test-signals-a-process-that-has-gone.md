# A test signals a process that has just gone

CI found it. `test_a_containers_first_process_ends_itself_with_its_daemon` failed with `ProcessLookupError`, and then did so in 4 of 30 runs on a busy machine.

**Cause.** The test lists a daemon's family, and kills each member in turn. The daemon's death ends some of the others, which may have gone before their turn.
The first guess was the last loop, where a woken `pagelend run` ends its companions. That race is there too, but all four failures were in the first.

**Fix.** `proc.signal_all` passes over a process that has gone. Eight files of tests had such loops, and use it now. No assertion, limit or order of signals has changed.

The same look showed that `tests/bugs` needs `bindfs`, which no list of packages had.

Later `test_no_stage_commits_half_a_result[disk-True]` failed alike, in 4 of 45 runs on a busy machine: the keeper that it had stopped had gone with its job. What ended that keeper was not traced.
Three such calls use `signal_all` too, and that case then passed 72 of 72 runs.
