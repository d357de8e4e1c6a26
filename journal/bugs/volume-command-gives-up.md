# Volume commands reported failure for a change that then took effect

Found by a tester of the operator's tools, by reading. `create`, `delete` and `accept-loss` gave up after 30 s, as other requests do, but the node went on. A slow disk is enough, or the map of a large volume.

They now wait for the answer, so on a paused node or a hung disk they wait until they are interrupted. `test_a_change_that_takes_long_is_not_reported_as_failed` fails without the fix.
