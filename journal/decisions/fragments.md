# Pages on a network that loses packets

**Result.** Nodes cut long messages into pieces themselves. With IP fragments, a loss of 0.1% of packets cut a node down to 85 faults a second, and with pieces it keeps 26,000.

## Problem

A message with four pages has 33 KB, and the kernel cut it into IP fragments. Every test of loss had
dropped whole datagrams, on loopback, or had run on VMs that carry 6,000 pages a second. Reading the
socket code raised a doubt: the kernel keeps an incomplete set of fragments for 30 s, has 4 MB for them,
and takes no fragment at all once that is full. About 90 lost messages would then cut a node off from
all its lenders, while its short probes went on being answered.

To see it, six real nodes were put in network namespaces at MTU 1500, behind a bridge that drops single
packets (`bench/run micro ethernet`). The doubt was right. `/proc/net/sockstat` showed 4,194,440 bytes
of fragments in 89 sets, and 404,551 reassemblies failed in one run of 7 s.

## Options

| Option | Verdict |
|---|---|
| Raise `ipfrag_high_thresh` and lower `ipfrag_time` | Not built. They are the whole machine's settings, and a higher loss fills any limit. |
| One page a message | Not built. It only moves the cliff: random reads, whose replies mostly have one page, fell off it at 0.1%. |
| TCP | Not built. A lost packet would hold up every later page of that lender, and 800 nodes need up to 800 connections each. |
| **Pieces of our own, through UDP segmentation and receive offload** | Chosen. |

Faults a second on a quiet 8-core VM, three alternated runs of 2 s each:

| Packets lost | Random, 4 threads: fragments (61861c5) | Pieces (1227c3d) | Sequential: fragments | Pieces |
|---|---|---|---|---|
| None | 25,300 to 28,800 | 29,200 to 34,700 | 76,200 to 87,600 | 66,200 to 88,400 |
| 0.01% | 24,300 to 28,400 | 30,100 to 31,600 | **1,700 to 2,000** | 64,000 to 78,600 |
| 0.1% | **82 to 86** | 26,200 to 27,000 | **1,600 to 2,000** | 49,900 to 50,700 |
| 1% | **82 to 85** | 10,600 to 10,800 | **81 to 316** | 11,000 to 15,900 |

The random run at 0.01% was too short to fill the 4 MB. The later build has other gains too, which is
why it is ahead with no loss.

## What it costs

Where the receiver's driver does not merge packets, the node reads each piece by itself. A sequential pass
with no loss then made 50,400 to 59,900 pages a second, against 71,700 to 100,000 with fragments. Real
drivers merge by default, so the test LAN now does too.

One lost piece still loses up to four pages, and they are asked for again after 3 ms. That is the fall at 1%.
A parity piece would mend most of those for 4% to 17% more bytes. It was not built.

## The table of unfinished datagrams

It must not repeat the kernel's mistake, nor make the opposite one. Dropping the oldest entry when full is
right for losses, and wrong when hundreds of senders' pieces alternate on one port: each would be dropped just
before it finished. So an entry goes when its sender has begun eight later datagrams, after 200 ms, or, if
the table is full, after 2 ms without a piece. Otherwise the newcomer is turned away.
