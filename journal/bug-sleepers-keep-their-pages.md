# Sleepers keep their pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KP44, open.** Sleepers' resident pages never give way. A busy job had 13% of its speed after two minutes. A full node makes no offer. It has no test yet. See [global-lru](global-lru.md).

**KP45, open.** A sleeper on the busy job's own node keeps its share, and its files. That halves the speed. The pager sees no hits. It has no test yet. See [global-lru](global-lru.md), [decide-in-mmap](decide-in-mmap.md).

**KP46, open.** Beside a job that uses part of its lent pages, a busy job has 75%. With large jobs relief takes hours. Unused pages go stale too slowly. It has no test yet.

**KP47, open.** Busy jobs beside a sleeper slump to a third, in 27 seeds of 60. Perhaps fixed, but only the tenth epoch was measured again. It has no test yet. See [global-lru](global-lru.md).
