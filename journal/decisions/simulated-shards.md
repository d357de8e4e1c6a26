# Lanes and shards in the simulator

**Result.** The paging simulator runs the daemon's real gates, inboxes, calls and shards on a fake kernel. It has found one lost wake-up and one needless end of a job, and no wrong byte.

## Problem

That [lanes](lanes.md) remove the three hazards of [deputy.md](deputy.md) was only argued. The races need a shard to lose its core between two given calls while a thread changes the same page, which a real machine rarely arranges and never repeats.

## Where the fake begins

| Option | Why not |
|---|---|
| A fake `Lane` and `ProcessMemory`, as before | The gates, the order of events and the parking of forks lie below those. They would be tested as a model of themselves. |
| An interface under `BlockingUserfault` and `Inboxes` | A virtual call and a further seam in the daemon, for tests alone |
| **The linker wraps eight calls of the C library** | Chosen. `Inboxes` only had to take the timers instead of the loop. |

## How a shard loses its core

| Option | Why not |
|---|---|
| Run the loop's turns from inside the fake's calls | Pauses would nest, so the first shard could never go on before the second. |
| Real threads that pass a baton | A wake-up by the kernel at each switch, on a loaded machine |
| **A stack for each shard, by `swapcontext`** | Chosen. The switches take about 1% of a seed's time. |

Nothing runs between two atomic steps that have no call between them. Those are left to the unit tests under ThreadSanitizer.

## Aiming

With changes at random addresses, 30 seeds caught neither a gate that admits a read during a call nor a second fork past the main userfaultfd. Now a shard most often stalls just before it installs a page that no thread uses,
threads go for that page, for the agent's next victim and for an unmap between two of its events, and a fork invites another. Then 30 seeds caught both, but each by only one, so another version of the code may need more.

| Mutant | What it removes |
|---|---|
| `lane-growth` | Hazard 1: what `mremap` adds is not given to its own lanes |
| `lane-unmap` | Hazard 2: a Call does not wait for the lanes' events |
| `lane-guard` | Hazard 3: a raw call moves memory in the arena. The guard is a model here. |
| `lane-gate`, `lane-event` | A read during a call; a call after an unheard event |
| `lane-fork` | The main userfaultfd as a turnstile |
| `shard-claim`, `shard-rest`, `shard-wake`, `shard-credit` | Taking a claim back; resting for a change; the wake; the charge |

`lane-unmap` needs more than 30 seeds, and `lane-fork` now does too. Two further mutants were not caught and were dropped, so these safeguards rest on argument alone:
a shard that keeps its bit in `lanes_turn` until its event has been heard (60 seeds), and a hook that does not move memory to where an unmap is under way (100 seeds).

## What it found

- **A lost wake-up.** The loop passed a fault to a shard by its page's first address. If the shard declined it and the page came meanwhile, only the first half's threads were woken.
  The job hid that, since idle shards are dismissed with a wake for all. So a checker now looks for threads that wait although their page is there.
- **A job ended for a move.** Memory whose raw unmap was in doubt has no area, and is still watched. What a hook's `mremap` added to it stayed with the last page's lane, and its next move ended the job. `Paging::grow` now registers that too.
- A set's table of locators is charged only once it is there, which is ten pages at first. A real node's reserve has room for that, and the simulated ones are allowed 20 pages for each job with lanes.

## What was the model's fault

- A fault keeps its turn for memory although its page has come. That is no lost wake-up.
- A child's agent evicted only once it was accepted, unlike the real one. Three forks at once then stalled, and left an excess.
- A failed raw unmap can stay in doubt also where raw growth is refused, after a move to the same addresses.

The fake kernel's discards always empty their range. So it could not have found the wrong byte after a raw `MADV_FREE`, which a test on the real kernel did.
