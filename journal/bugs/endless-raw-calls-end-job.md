# Endless raw calls end job

Found by reading the manual and journal of 0.4.0 against its promises.

**KE30, partly fixed.** Raw moves that went on for seconds ended any job (18 of 24), where 0.3.0 ran all. See [calm-without-a-stop](../decisions/calm-without-a-stop.md).
Between two calm moments, `LateEvents` takes any move from addresses that have been unmapped for a late one. So a thread that moved memory back and forth was ended as soon as other threads left no calm.
That rule is only for memory that a raw `mremap` has added unseen. It is now left out where [a filter rules such growth out](failed-unmap-zeroes-pages.md#ruling-growth-out).
`test_an_odd_program[moves_memory_by_raw_calls_for_seconds]` failed in 3 of 3 runs, and passes 7 of 7. So do 3 of 3 with moves to ever new addresses, and 500 new seeds of the paging simulator.
An interpreter, or a process that had threads or children before its first eviction, has no such filter unless the call is in its own file, and is still ended. Expected to fail: `test_an_odd_program[does_so_after_a_child]`.

**After a restart.** A tester of that fix found such a job ended by its daemon's restart, in 6 runs of 6, and in none of 6 without one. The next daemon heard the recorded unmaps again under the old rule. It now asks about growth as the first did.
`test_raw_moves_back_and_forth_outlast_restarts` failed in 3 of 3 runs before.

**KE31, open.** Endless raw memory calls end a job that has no agent, or whose `clear_refs` is closed to the node. The node gets no calm moment. Expected to fail: `test_a_rare_program[has_a_raw_child_that_discards_without_a_pause]`, with 48 threads. Twelve were too few on 32 cores. See [calm-without-a-stop](../decisions/calm-without-a-stop.md).
