# Recovery at size, before shards

`bench/run recovery --settle 12`, once for each build. A job of 32 threads reads 5 GiB at random, on a node of 2 GiB with a hard disk. It needs 62% of fifteen lenders in eight racks, and about 67% with what its node keeps back.
Three cases ran at a time on 32 cores, so the job gets quicker as its neighbours end, and its share of the rate is rough. Before is ca73274b, and now is 8e096725.

| Event | Figure | Before | Now | Target |
|---|---|---|---|---|
| A third of the lenders lose power | MB/s from the disk in a usual second, with gaps, and the pages among that | 83; 56 | 156; 111 | 160 |
| | Seconds under 80% of the rate | 16 | 8 | |
| | The longest read, ms | 86 | 126 | |
| Daemons restart 2 s apart | The rate in the worst second | 3% | 83% | 90% in the mean |
| | Lent pages that came from disk | 30% | 1.7% | Next to none |
| A rack dies | Its pages that had a new lender after 3 s | 0 | 92% | Half the link's speed |
| | Those from disk | 0.6% | 0.5% | 0 |
| | The rate over 10 s | 86% | **58%** | 80% |
| Two lenders of two racks die | Their pages that had a new lender after 3 s | 14% | 70% | |
| | Those from disk | 12% | **14%** | 0 |
| | The rate over 10 s | 59% | **57%** | 80% |
| Jobs start on a third, 2 s apart | Their pages that came from disk | 50% | **23%** | 5% |
| | The rate over 20 s | 48% | **54%** | 80% |
| The same with `--load 45` | Their pages that came from disk | 3.1% | 1.1% | 5% |

Mirrors adopt up to 207 MB/s, which is a sixth of a link. The rate stays low after that, since the cluster is fuller: copies of resident pages are then freed, and each fault costs a push.
After the reclaim at 62%, the lenders that are left can hardly hold the job. [The journal](../../decisions/recovery-at-size.md) has the causes.
