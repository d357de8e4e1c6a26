# Hosted pages that outlive their daemon

**Result.** At an orderly stop, a forked *courier* keeps the hosted pages and sends them to the next daemon, at about 1.5 GB/s. A crash is left to the mirrors.

How it works is in [docs/restarts.md](../../docs/restarts.md#hosted-pages).

## Problem

Fifteen lenders' daemons were restarted 2 s apart, with no drain. No machine lost its memory, and yet a job had 21% of its rate, and 6% at the worst. 44% of its lent pages came from disk.

Jobs' records outlive a daemon in shared memory. Hosted pages cannot: the kernel must be able to take them at once, even from a stopped daemon, and `MADV_FREE` works on private memory alone.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A memfd that the holder keeps | No copy, and it outlasts a crash. But the kernel could not take the pages, so the lender's own programs would meet the OOM killer. |
| A file on the lender's disk | The kernel takes a page only after writing it. |
| A process that shares the daemon's memory by `CLONE_VM` | It outlasts a crash. But its tables may be torn, and `/proc` counts the node's memory twice. |
| The old boot id for the new daemon | Nobody need be told. But the wire's nonces and its window against replays belong to a boot id. |
| Quicker rebuilding alone | Each restart moves four times the lender's pages, and leaves three times as many without a stripe when the next one comes. |
| **At an orderly stop, a forked courier keeps them, and sends them to the next daemon** | The fork comes between two turns of the loop, so its tables are whole and need no format. A crash is left to the mirrors, like a machine's death. |

## Choices

**Pages arrive while the new daemon serves.** A lender of 160 GB would otherwise be away for minutes, and its own jobs with it. Owners hear of each page as it arrives, and until then ask its mirror.
They are told to have nothing rebuilt meanwhile, since that would race the courier and undo stripes. The price is 3 s before the repair, if no daemon comes.

**The pages stay in their stripes.** The new daemon gets the mirrors' ids, and which pages they have. A mirror takes a new boot at the same address for its lender if that knows its id.
Counts are not compared until all pages have come. If some never do, that waits for 30 s more, so that their owners can have them rebuilt.

**The stripes that the node kept for others are not passed on.** Every change that their lenders send while it is away is lost, and spoils a stripe. Making them again takes as many transfers as the node hosts pages, from eight lenders at once.
Until then, about a tenth of the next lender's pages have no stripe, which costs only the faults on them during its own restart.

**Own demand drops the pages that have come, and then all that have not.** A finer way needs a channel back to the courier. So a node that is full when its new daemon starts may lose them all.

## Figures

One lender of 2.5 GiB with 1,959 MiB, and no mirror, on a busy machine:

| | |
|---|---|
| From `SIGTERM` to the daemon's end | 53 ms |
| The courier's memory, and what of it the kernel can take | 2,036 and 1,954 MiB |
| The new daemon's loop worked for | 1.4 s, so 1.5 GB/s |
| The most that both held together | 2,131 MiB |

By that rate, 160 GB take two minutes, in which mirrors serve the faults on what has not come. Receiving on several threads, or a fault's page out of turn, was not tried.

## The OOM killer

The courier asks to be killed first, and stays in the unit's cgroup. By systemd's default, `OOMPolicy=stop`, its death would have stopped the new daemon, on a machine that is short of memory just then.
The unit now says `continue`. This was found in systemd's manual, and not tried under systemd.
