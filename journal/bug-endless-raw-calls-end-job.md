# Endless raw calls end job

Found by reading the manual and journal of 0.4.0 against its promises.

**KE30, open.** Raw moves that go on for seconds end any job (18 of 24). 0.3.0 ran all. A regression from stopping no thread. Untraced. Expected to fail: `test_an_odd_program[moves_memory_by_raw_calls_for_seconds]`. See [calm-without-a-stop](calm-without-a-stop.md).

**KE31, open.** Endless raw memory calls end a job that has no agent, or whose `clear_refs` is closed to the node. The node gets no calm moment. It has no test yet. An attempt did not show it: A raw fork's child read a MiB of evicted memory beside four threads of endless raw discards, and was not ended. See [calm-without-a-stop](calm-without-a-stop.md).
