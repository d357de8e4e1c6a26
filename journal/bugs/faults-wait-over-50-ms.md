# Faults wait over 50 ms

Found by reading the manual and journal of 0.4.0 against its promises.

**KP6, open.** On the fleet, 2,739 faults waited over 50 ms before their disk read, for up to 320 ms. A late loop, and a deadline of 45 ms for servers' files. Four are unexplained. See [at-size](../measurements/at-size.md).
Expected to fail: `test_a_fault_turns_to_a_file_server_in_time`. It is a weak detector: its longest waits were 47.8 to 51.3 ms, and one run of six passed 50. That was on a crowded machine, so it may have been a daemon without a core.

**KP11, fixed** as far as it could be repeated. With no failure, a night had waits of 52 to 156 ms. See [large-night-tuning](../measurements/large-night-tuning.md), [daemons-cpu](../measurements/daemons-cpu.md).

A job that filled 5.8 GB on a node of 3 had such a wait about once a second. Each was one turn of 47 to 67 ms of processor time, nearly all in `madvise`.
When the budget for pushes ran out, or lenders were silent, `PushQueue` dropped all waiting pages at once. Up to 8,192 may wait, and each frame takes 5 µs to go back to the kernel.
It now drops 64 at a time. Nothing proves that the night's waits had this cause.

Bounding what the arena returns in a turn would have covered every caller. It was not done, since the frames that wait would be resident and uncharged.

The tests are `Turns.*` in `tests/unit/owner`. We know of no cost.
