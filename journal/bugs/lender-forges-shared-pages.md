# Lender forges shared pages

**This is a [stated limit](../../docs/limits.md), and no open bug.** [stated-limits](../decisions/stated-limits.md) has the verdict. See `test_a_holders_root_can_forge_shared_pages`.

Found by reading the manual and journal of 0.4.0 against its promises.

**KS2.** Any lender's root, or a stolen cluster key, can read and forge a shared index's pages on all nodes. All nodes can derive that key. In the test, root changes one daemon's memory, and a job on another node reads 512 forged pages.

**What a fix can reach,** from reading the code.

- Reading cannot be prevented while nodes have no secret but the cluster's key: whatever a reader derives from that and a fingerprint, a lender's root derives too.
- An index without a seal has no digests. Only its file can vouch for a page, and reading that defeats the cache.
- A seal has one digest for each page, so a line cannot be checked against it. Lines would have to go, or seals would need a new format.
- Whole pages of a sealed index can be checked. `Seal::check_bytes` blocks on the seal's file, which may be on a server, so it cannot run in `PageCipher::decrypt`, which the loop calls.
  It needs a step between a fetch's answer and its waiters, within the fault's deadline. A page of a shifted set spans two of the seal's, and needs its neighbours too.

**Tried, and taken out again** (the commit "Check fetched pages of a sealed index against its seal"). Each whole page that did not come from the node's own disk went through the `Checker`, and was read from the file if it differed.
The test then passed, and so did 98 tests of sharing, reads and servers. `pagelend-read-index` read a preloaded index of 400 MiB on a FUSE server, with eight nodes of 128 MiB on a busy machine:

| | Without | With the check |
|---|---|---|
| A pass in order, three runs in turn | 1.0 to 1.3 s | 1.9 to 2.1 s |
| A pass at random, likewise | 3.8 to 4.8 s | 5.2 to 5.5 s |
| The longest fault while the server holds the seal's reads up for 4 s, one run | 18 ms | 4,006 ms |

The last row decided. An ordinary fault would stop every job on a preloaded index, and kraken2, bwa and minimap2 would still get forged lines and imports. Two earlier tries showed no stall, probably since the kernel had cached the seal, or the job had not yet opened it.

**Left to try.** Digests in memory need no server, but take 0.4% of the index on each reader, and 400 readers would read 1.6 times the index in seals. A seal of a new format could let each page or line carry its own path to the fingerprint.
