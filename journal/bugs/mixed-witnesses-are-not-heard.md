# Nodes and witnesses of different releases do not understand each other

This was `mixed-witnesses-are-not-heard`.

**How it showed.** The tester of the fixes to volumes put a node back on a snapshot while its four witnesses, which knew of a later write, ran the other release. It served the old data as `unverified`, 3 times of 3 each way. With one release on all nodes, it was refused 6 times of 6. A sound volume on a new node among witnesses of 0.4.0 also stays `unverified` after a restart.

**Cause.** `VolumeNews` has gained `move`, and is the first field of `VolumeTestimony`. Only fields at the end of the outermost message are optional. So a new node drops a testimony of 0.4.0 as malformed, and a node of 0.4.0 reads the empty move as `knows = false`.

**Fix.** A testimony echoes only the fields that 0.4.0 has. The tester's mixed clusters then passed.

**Test.** `WitnessMessages.BeginWithAllThatTheLastReleaseSends` pins the bytes of both messages.
