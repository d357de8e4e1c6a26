# One read of a server, and an index at rest

**Result.** Readers wait for another node's load of a server's index, so fifty nodes read it 1.1 to 1.2 times in place of about twice. An index without a seal is named by its file's identity.

**Partly replaced** by [evidence-from-file-servers](evidence-from-file-servers.md), for files whose times prove nothing.

All runs on real nodes shared 32 cores with a load of 100 to 150. None was made on a quiet machine, or with 400 nodes.

## Waiting for another node's load

Fifty nodes read a mapped index 1.8 to 2.3 times. The rules were made for each node's own disk: a fault never waited for a load, read-ahead waited
100 ms, and a claim lapsed after 1 s. A server's queue is longer than that, and whoever gives up joins it.

Now a loader renews its claim, read-ahead waits while the claim lasts, and a fault waits 45 ms. These changes were measured only together: 1.22 and 1.10 reads.
[The figures](../measurements/earlier-figures/cold-start-before-0.6.0.md) have the other ways. Three of them miss 1.3, and all miss 3 s. A second wave alone takes 2.4 s or more, in all ways but the mount's, so cores set the time.
Our guess for the extra reads is faults that pass their deadline while a lender waits for a core. We have not shown that.

Readers ask the home whether a load has ended. Having the home tell them was not built: asking less often as readers grow bounds its load too, and needs no state.

With no idle node, readers loaded more than their shares could keep, and a full reader stopped waiting for the others. In the simulator:

| Change | Reads |
|---|---|
| None, 50 readers | 1.29 |
| Keep what was read, and wait while others load; 16 readers | 1.25 |
| Also count loads under way against the fair share; 16 and 50 readers | 1.14, 1.93 |
| **Count them only against the eighth of the node**; 16 and 50 readers | 1.14, 1.30 |

Copies on the nodes' own hard disks keep their short patience, and were read 2.5 times in one run. Since then, read-ahead there also waits for its own node's loader.

## An unused index

Each holder announced each shard in each epoch: 22 messages for each GiB among 40 lenders. A digest for each home was not built, since it grows until every node is a home.
Now entries are acknowledged, last while their holder is a member, and one shard an epoch is repeated. A lender sends 15 messages an epoch with 256 MiB and with 2 GiB, against 3 with no index.

## Indexes without a seal

Hashing the file first would make every cold start wait for one node's whole read. So the name is the file's identity, and each read is followed by a fresh look at it.
On FUSE a ctime that equals the mtime proves nothing, and a change with the mtime set back would give a later job old bytes. Such a file gets a random name at each opening.
A ctime alone would end jobs when a local index is replaced by renaming. A lease would keep writers waiting, so inotify and a momentary lease tell the two apart.

## Pins and the key

Keeping pinned pages young would scan them in each epoch, so they leave the lenders' ages instead. A preload that did not fit read its file three times
in the simulator. Our first guess was refused pushes, whose cure left 2.3. The rest was its own passes, each displacing the last, so it now stops after one.

An indexes' key kept only in memory would be lost by each node that restarts. So it is in the key file, and a leak needs the step `forget`.
