# Workers are uncharged (fixed)

Found by reading the manual and journal of 0.4.0 against its promises.

The workers [are gone](../decisions/serving-threads.md), and serving threads are charged before they start.

**KP26.** Workers and freed read-ahead take some megabytes beyond the limit. They are uncharged. It has no test yet. An attempt did not show it: With six workers and 16 threads, a node of 24 MiB stayed at 95% by the measure of tests/promises. Nor did 16 threads that scanned 256 MiB on a node of 64 MiB, with 60,000 tasks for workers: it stayed at 98%, and the daemon kept 7 of the 10 MB that it may have. See [pages-land-on-workers](../decisions/pages-land-on-workers.md).
