# Endless raw calls delay others

Found by reading the manual and journal of 0.4.0 against its promises.

**KP8, open.** Raw calls that never pause delay the node's other jobs. The node jams the lock that its loop needs. It has no test yet. See [calm-without-a-stop](calm-without-a-stop.md).
