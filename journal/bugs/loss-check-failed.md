# `run loss` failed at +32.7%

The review of 0.2.0 asked why. [The failed run](../decisions/checking.md#a-failed-run-of-loss) kept only times, so it cannot be traced. Six more pairs, on a crowded machine, kept the counts too.

| Lender killed | Time, s | Pages from lenders | Faults that went to the disk | All waits of over 8 ms, s | Pages refilled |
|---|---|---|---|---|---|
| No | 16.3 to 23.4 | 52,755 to 54,391 | 0 | 0.01 to 0.12 | 0 |
| Yes | 15.7 to 19.3 | 52,919 to 53,620 | 0 or 1 | 0.01 to 0.05 | 440 to 664 |

**Cause, as far as it can be told.** The job's one thread makes 54,000 round trips, one after another, and each wakes three processes. So 80 µs more for each is the whole
miss of 4.2 s. Here too the slowest run was an undisturbed one, 44% over the quickest with the same number of faults. Its daemon waited 4.8 s for a core, against 2.0 to 3.5 s in
the others. Single pairs differed by -24% to +16%, and the medians by +4%. The loss itself cost at most one read of the disk.

**Not ruled out.** Had no lost page been refilled, 550 reads of 8 ms would have cost as much as the miss. No run with counts has shown that, and it would not explain an undisturbed run of 22 s.

**Change.** The check prints each run's waits, their median, and how many went to the disk, so that the next failure tells the two apart. Its rule is the same, and it needs a quiet machine.

## On a quiet machine

Its random reads then ran six times, with the same rule, on a virtual machine of 32 cores that had nothing else to do and was given the highest weight on its host.

| Lender killed | Runs | Time, s | Waits | Median wait, µs | Waits for the disk |
|---|---|---|---|---|---|
| No | 18 | 11.3 to 12.4 | 48,833 to 49,238 | 168 to 176 | 0 |
| Yes | 18 | 11.1 to 12.5 | 48,816 to 49,316 | 168 to 180 | 0 or 1 |

The cost by medians was +3.1%, +1.7%, +1.5%, -0.4%, +1.1% and +0.9%, so each passed. On a machine with three times as many busy threads as cores, the counts were the same, and undisturbed runs took
20 to 35 s. So neither the product nor the rule was changed: the failures are best explained by the machines.
