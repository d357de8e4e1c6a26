# Over 64 messages

Found by reading the manual and journal of 0.4.0 against its promises.

**KP60, open.** A node passes 64 messages in a partition (131), as a rack joins (112), and at a cold start (853). Polls of absent nodes, and one first host. It has no test yet.
