# Workers are uncharged

Found by reading the manual and journal of 0.4.0 against its promises.

**KP26, open.** Workers and freed read-ahead take some megabytes beyond the limit. They are uncharged. It has no test yet. An attempt did not show it: With six workers and 16 threads, a node of 24 MiB stayed at 95% by the measure of tests/promises. See [pages-land-on-workers](pages-land-on-workers.md).
