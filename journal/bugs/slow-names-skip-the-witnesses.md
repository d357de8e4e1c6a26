# With a slow name server, a snapshot is served before its witnesses are asked

This was `slow-names-skip-the-witnesses`. It came with [the fix for slow name servers](slow-name-server-ends-jobs-at-a-restart.md).

**How it showed.** The tester of the operator's tools put a node back on a snapshot while the first of two name servers was down. Its own name was in `/etc/hosts`. Four witnesses were up and knew of a later write, yet the old data was served for 1.5 s. The manual says that the node first waits three epochs for them. With working name servers, or on 0.4.0, it was never served.

**Cause.** The node starts after a second without the others' addresses. `WitnessClient::found` then sees no witness and gives the run no patience, as for a node that has no others. Look-ups that fail at once have the same effect, also on 0.4.0.

**Fix.** A host without an address counts as a witness to wait for. The three epochs begin only once all names have resolved, or the node has joined others, or 20 s have passed.

**Cost.** If a name never resolves and no other node is up, the first connection waits 20 s longer. Look-ups that take longer still count as [silent witnesses](old-disk.md).

**Test.** `test_a_node_waits_for_witnesses_whose_names_resolve_late` in `tests/system/volume/test_volumes_and_slow_names.py`, with look-ups that fail at first.
