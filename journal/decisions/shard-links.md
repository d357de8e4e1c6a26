# How a shard reaches lenders

**Result.** Each shard has a socket and a boot id of its own, and finds copies in a table of one word a slot. Eight links fetched 456,000 to 552,000 pages a second from eight
lenders on one machine, and 150,000 over the test conditions' link. That is without faults, installs and eviction, so links and lenders do not bind the page path.

## Problem

The loop wrapped every message, held the nonces and the replay windows, and read `LentCopies`, whose packed arrays move when they widen. A lender ignored a private fetch from any port but its owner's.

## Ports and nonces

| Option | Why, or why not |
|---|---|
| One port, with `SO_REUSEPORT` and a filter that steers | It needs no change of any firewall. But the kernel joins a flow's packets before it chooses a socket, so two shards' answers could go to one. A second daemon could bind the port too. Not built. |
| **A port that the kernel chooses, and a probe** | A stateful firewall lets answers back. Behind any other the probe gets none, and all faults stay with the loop, as in 0.5.0. |
| The node's boot id, with a range of nonces for each shard | Every receiver would need a replay window for each range. |
| **A boot id for each link** | The envelope is used unchanged. Lenders remember each id, so a closed link's envelope goes to the next. |

The probe is the envelope's question for an address's boot, with the time as its number. A lender is asked for pages once a probe has come back within 5 ms, and no longer after a request has not.
That one rule covers dead, slow, far and blocked lenders, so shards need no view of the loop's `Links`. It costs one handed-back fault for each lender and shard.

**A wrong guess.** A probe was first timed when it was read. A shard whose faults are all handed back is put to rest, reads the answer late, and might never have opened a lender.
Now an answer is late only if the socket was found empty after its time. The first version also held a page for as long as an injected delay said, beyond the 5 ms. A test found that.

A request that a later one to the same lender has overtaken counts as lost, and narrows the node's window. One that is merely late does not, or a busy machine would throttle itself.

## Locators

| Option | Why, or why not |
|---|---|
| `LentCopies` under a sequence lock | Its blocks and arrays are freed as it grows, so readers would need deferred freeing too. |
| Four bytes a slot, and an era for each block | A read could join an old era to a new count, and so name a version that an earlier content had. |
| A word with the whole version | That leaves 27 bits for the era, which a node uses up after a petabyte of heaps. |
| **A word with the version's low 48 bits, and the number of a lender with the high bits** | The low bits alone tell a slot's versions apart, so a stale number gives only a miss. |

It takes 0.1% of the lent pages, and 80 KB. So it is made only when a shard first needs it, is filled in slices, and is charged. A shared set has a word for each run.

## The injected network

`LinkModel` is the part of the local network that decides when a datagram is due. Each thread has a copy, and all share two atomic times, one for each way.
Stamps now name the sending node, since partitions and racks go by nodes and a shard's port is none. With a delay, requests leave one by one, because the last of a batch would leave after its stamp.
A link does not watch its socket until an answer can be due, which saves the wake-up that would only find it held.

## Lenders

A throw-away program drove the real links against real daemons on a quiet VM of 32 cores, with random single pages. Three runs of 2 s, in thousands of pages a second, and lenders' CPU in µs a page.
Eight threads had eight requests each.

| Lenders | Eight, at 40 µs | Their CPU | One, at 40 µs | Their CPU at 150 µs and 10 Gb/s, where all made 150 |
|---|---|---|---|---|
| As they were | 329, 374, 367 | 21, 19, 20 | 283, 310, 286 | 26, 25, 26 |
| **The loop sends answers of one or two pages itself** | 456, 552, 467 | 15, 12, 15 | 271, 290, 269 | 22, 23, 22 |
| And it polls between requests | 542, 587, 587 | 15, 14, 14 | 271, 295, 284 | 53, 53, 53 |

At these rates a lender called its workers, which nap for 60 µs. Polling gains 15% more where no job can use it, and doubles the CPU where the link binds, so it is left out.
One lender alone lost 5%, within the scatter. The links took 14 to 17 µs a page, and 30 when they slept through the longer delay.

The rest is mostly sleeping and waking: a lender that never sleeps took 5.4 µs a page, on a busy machine. The profile had 16% in reading the cold page, 22% in `sendto`, 14% in `epoll` and 5% in `recvmsg`.
Gathering the page without a copy, and `recvmmsg`, would each save under half a microsecond, and were not built.

## A quick disk

A read of the disk passes the loop, and [the choice of a source](quick-disks.md) excused the loop's delays, since a lender's answer waited for it too. So at a fast site every fault went to the disk, and nothing was pushed.

| Option | Why, or why not |
|---|---|
| Stop excusing them | Once shards serve, the loop is idle and the disk looks quick again, so the choice would swing. |
| A fixed rate above which shards serve | Two threads get 14,000 pages a second from `nvme`, and about 9,000 over 150 µs. At 2 ms, no number of threads below 60 gains. |
| **Try shards when reads queue, and keep them while the set gets more pages than it did** | `ShardChoice`. A read queues if it takes a quarter longer than the shortest round trip and 60 µs. |

While the disk is preferred the table is closed, or shards would take every page that has a copy. While shards are, pages without a copy still come from the disk, which also refills lenders.
A trial that fails has cost a push for each page, and the next waits twice as long, up to a minute.
Unit tests drive this rule with modelled rates. Its thresholds are reasoned, and were not tuned on jobs.
