# Restart sends job to disk

Found by reading the manual and journal of 0.4.0 against its promises.

**KP39, open.** After a restart on 16 GiB, a job reads its disk for a minute. A reclaim then leaves 19% of its speed. `Scratch::finish_inheriting` takes resident pages for absent. It has no test yet. See [at-size](at-size.md).
