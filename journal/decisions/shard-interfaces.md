# What a shard and the loop share

**Result.** Seven small headers in `src/heap/shards` fix how a shard meets the loop, the kernel and lenders. Three are working code: `Ring`, `Credit` and `Rest`. The others have fakes in `src/sim/shards`.
Nothing here is a measured gain. [shards.md](shards.md) has what was then built.

## Problem

One thread decides every page of a node, and one userfaultfd carries every fault of a process. Together they end at about 35,000 faults a second. A throw-away prototype with a thread for
each few userfaultfds, and with eviction by sweeps, made 100,000 to 210,000. It had no forks, restarts, lost lenders or policy. The parts can be built side by side only once their borders stand.

## The borders

| Between | Interface | Who can be built against it |
|---|---|---|
| A shard and its driver | `Shard::step` | The daemon's threads; the simulator |
| A shard and the kernel | `Lane` | The arena and its userfaultfds |
| A shard and lenders | `ShardLink` | Sockets, nonces and lenders' serving threads |
| A shard and the tables | `ShardPages`, `OfferedPages` | Page tables and images |
| A shard and the loop | `ShardDesk`: two rings, `Credit`, `Rest` | Quotas, predictors and changes of mappings |

## Choices

None of these options was timed. The figures are those of the prototype, and of [deputy.md](deputy.md) and [workers-make-every-call.md](workers-make-every-call.md).

| Question | Options | Chosen, and why |
|---|---|---|
| How does a shard learn where a page is? | One atomic word that names set, index, lender and version. A state byte, with the lent copies read under a sequence lock. | Neither is fixed. The word was the first plan, but a version alone takes 64 bits, and a table may have only 40 bytes for each page of memory. So the interface gives a `Locator` with the claim, and leaves its storage open. |
| Who owns a page whose shard has lost its core? | The shard, until it reports. The loop, after it has made the shard rest. The loop, by one atomic change. | The last. A fault must end within 50 ms, and a shard without a core cannot rest. So a claim needs a `commit` after the check and before the install, and the loop can take the page back until then. That costs one more atomic change a page. |
| What voids loads in flight at a change of mappings? | A number for each rest, which the shard compares. Taking the affected claims back. | Taking back, which the deadline needs anyway. Loads elsewhere in the process then survive a `munmap`. A claim has a serial number, since the page may be offered and claimed again before the old answer comes. |
| How does a shard rest? | A flag that it acknowledges. A lock. Four states in one atomic. | Four states. With a flag, each change would wake every sleeping shard, at 9 to 13 µs for each. With a lock, the loop would wait for a shard that waits for a mapping lock. |
| What if a ring is full? | Grow it. Wait. Reserve room first. | A shard reserves room for its news before it takes work, and hints are dropped. So nothing allocates or waits. |
| Does a shard retry? | Yes, with its own view of lenders' health. No. | No. Retries, mirrors and the disk are rare, and exist once, in `Fetches`. |

## What was tried

`tests/unit/shards/contract_test.cc` has a shard of 80 lines that uses only these interfaces. It serves a fault and a hint, and hands a fault back when it has no credit, when the lender is silent or has
an older version, when the claim was taken back, and at an unmap. `desk_test.cc` runs the three working classes on two threads, also under ThreadSanitizer.

## Left open

- Faults that a shard without a core has not read yet. The loop may read a lane only while its shard rests, so a shard that loses its core inside a step holds them. It needs priority, or a second reader that cannot take an event.
- Two faults on one page. The second finds no offer and goes to the loop, which is right but slow for threads that share pages.
- First touches, write faults, patches and lines. They are handed back at first, and will each need a kind of claim.
- Sweeps and the arena, which lie between the loop and the agent, and share nothing with a shard.
