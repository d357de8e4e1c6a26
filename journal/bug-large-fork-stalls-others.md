# Large fork stalls others

Found by reading the manual and journal of 0.4.0 against its promises.

**KP15, open.** On a full node, other jobs wait while a large fork is copied. It gives no victims, and leaves only a 128th. It has no test yet. See [long-turns](long-turns.md).
