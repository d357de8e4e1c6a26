# Blocking userfaultfd stalls daemon

Found by reading the manual and journal of 0.4.0 against its promises.

**KS13, open.** A job stalls the daemon for 100 ms by making its userfaultfd block. The loop itself reads it. That job is ended. It has no test yet. See [long-turns](long-turns.md).
