# Owner loses track of copies

Found by reading the manual and journal of 0.4.0 against its promises.

**KP55, open.** The owner loses track of copies after a lost notice of a move, a refused refill or new mirrors. News is sent once. It has no test yet. See [passing-on](passing-on.md), [orphaned-replicas](orphaned-replicas.md).
