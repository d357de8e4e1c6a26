# With a slow name server, a snapshot is served before its witnesses are asked

`slow-names-skip-the-witnesses` is open. It came with [the fix for slow name servers](bug-slow-name-server-ends-jobs-at-a-restart.md).

**How it showed.** The tester of the operator's tools put a node back on a snapshot while the first of two name servers was down. Its own name was in `/etc/hosts`. Four witnesses were up and knew of a later write, yet the old data was served for 1.5 s. The manual says that the node first waits three epochs for them. With working name servers, or on 0.4.0, it was never served.

**Cause.** The node starts after a second without the others' addresses. `WitnessClient::found` then sees no witness and gives the run no patience, as for a node that has no others. Look-ups that fail at once have the same effect, also on 0.4.0.

**Test.** `test_a_node_waits_for_witnesses_whose_names_resolve_late` in `tests/system/test_volumes_and_slow_names.py`, with look-ups that fail at first.
