# Raw call during a fork

Found by reading the manual and journal of 0.4.0 against its promises.

**KE35, open.** A child is ended if it touches what a raw call changed during the `fork`. The order of the two is unknown. Expected to fail: `test_a_program[library_unmaps_during_a_fork]`. See [raw-races](../decisions/raw-races.md).

## With lanes

[Lanes](../decisions/lanes.md#forks) make it much likelier. A call that has waited for the fork's lock used to come after the fork's one event. Now it mostly comes before the last of nine, which is where the fork counts.
In a test on a busy VM, two threads emptied or unmapped blocks by raw calls a thousand times a second, two others forked, and each child read all blocks. Release 0.5.0 passed four runs of 6 s.
With eight lanes, three of four were ended within 50 forks. With raw forks beside hooked changes, both were ended. With hooks alone, 840 forks passed. No child read a wrong byte.

An allocator should not meet it, since its fork handlers keep other threads from freeing until `fork` returns.

The cure is to queue the fork ahead of the events that were read after its first. Shards must then not read during a fork, since their events have no known order.
And the doubts must stay on record until the child's tables are whole, since a new daemon would apply the events in the order of their records. That has not been built.
