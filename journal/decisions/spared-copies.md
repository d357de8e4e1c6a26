# A few spare copies in a crowded cluster

**Result.** Where 70% to 90% of idle memory is in use, a few percent of the fetched pages keep their lent copies for an epoch. A job that only reads then makes 0.4 to 0.7 pushes for each fetch, against 1.0.
**What that gains in rate is not known.** No quiet machine was to be had, so the target of 80% after a rack's death is not shown to be met.

## The problem

After a rack's death a job [kept 58% of its rate](recovery-at-size.md#a-quick-repair-can-cost-rate). Counts for each second of `bench/run recovery --cases rack` showed what changes.
Before the death, 68% of the lenders' memory is in use, and the job makes 0.1 to 0.3 pushes for each fetch. Only about 3% of the copies are of resident pages, but [replacement prefers those as victims](lent-victims.md).
Afterwards 74% is in use. Each fetch then freed its copy at once, so each victim was a push, and the loop worked nearly twice as long for each fault.

## Options

These ran on a node of 1 GiB, once each, beside a load of 100 on 32 cores. The simulator's column is the mean of 16 or 24 seeds of `MirrorsRebuildARackAtHalfALinksSpeedWhileTheOwnersDiskIsBusy`, which loses 7,400 pages.

| Option | Pushes a fetch | Victims with no place, MB/s | Lost pages from disk in the simulator |
|---|---|---|---|
| Each fetch frees its copy | 1.0 | 0 | 74 |
| The last pages keep theirs, up to a third of the room beyond the last tenth | 0.5 | **1 to 10** | |
| And a victim's copy outlasts one look | 0.45 | 0 | **152** |
| The same with half of that room | 0.4 | 0 to 3 | |
| A third, counting all other copies of resident pages too | 0.45 | 0 to 3 | 82 |
| **And only once an epoch's sweep has not made room** | 0.45 to 0.7, on 2 GiB | 0, but 17 in one second | Not repeated |
| Shards push their own victims | Not built | | |

The chosen one ran three times on 2 GiB, in turn with the first row. The job kept 66%, 54% and 57% of its rate, against 122%, 69% and 54%. The machine's load moved between 50 and 250 meanwhile, so those say nothing either way.

## What failed

- **Victims lost their copies on the way out.** An agent drops a victim without its bytes if a lender has it. A copy that was freed in those milliseconds left the page on disk only. Sweeps have always had that race, but seldom. `wants_bytes` now marks the page.
- **Spare copies took the stripes' room** just over the threshold, on top of those that awaited their sweep. `PagesThatHaveYetToComeGiveWayToOwnDemandAndAreRebuilt` failed on 11 seeds of 16, and the sleepers' test on its one. That was on main for seven minutes.
  Now nothing is spared while sweeps suffice, so the gain begins an epoch after the death.
- **Those tests hold for their seeds only.** With nothing spared, the first fails on 7 seeds of 16, and the sleepers' on one of 24.

## What it may cost

Spare copies can keep a cluster just over the 75% from which owed refills wait and no whole second copy is made. From about 78% in use they also take room from stripes. Neither was measured.
