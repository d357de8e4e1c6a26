# Waking a thread before its page has come

**Result.** Waking a thread just before its page is due saves about 22 µs of a lone fault. Real programs showed no gain.

**Partly replaced.** The loop no longer does this. A [shard](shards.md) that polls does.

## Problem

A remote fault took 184 to 190 µs as the job saw it, of which 150 are the round trip. The target is 175.
Clock readings in the job and the node, as medians of 11,000 faults on an 8-core VM (194 µs in all):

| Step | µs |
|---|---|
| From the access until the polling loop has read the fault | 4.3 |
| Until the request leaves | 1.2 |
| The round trip | 150.4 |
| Checking and decrypting | 0.8 |
| `UFFDIO_COPY` | 3.1 |
| `UFFDIO_WAKE` | 9.0 |
| Until the job reads its clock | 20.7 |

So nothing was to be had in our own code. [Keeping the job's core awake](wake-ups.md) had gained 0 to 11 µs, for a
whole core.

## Choice

The wake-up need not wait for the page. A thread that is woken too soon faults again, and one that is woken at the right
time finds the page there. The reply is used no sooner than before.

The node knows neither the round trip nor how long a core takes to wake, and needs only their difference. So it keeps
one delay for each process, counted from the fault. Each use shortens it by 0.25 µs, and each second fault lengthens it by
some such steps. It starts at 400 µs, where it does nothing, and a page that comes first is treated as before.

| One wake-up in so many is too soon | Median, µs | p99, µs |
|---|---|---|
| No early wake-up | 190, 198 | 302, 272 |
| 4 | 168, 163 | 276, 257 |
| **8** | 166, 167 | 262, 257 |
| 16 | 176, 189 | 251, 300 |
| 32 | 179, 187 | 246, 284 |

After an early wake-up the install wakes nobody. A second fault that is still unread is served like one on a page that was
read ahead, which is also how the node learns of it.

With no injected delay one thread makes 15,400 to 16,000 faults a second instead of 12,200 to 14,400, because the lender's
own wake-up is then what it overlaps. Four and 16 threads did not change.

## Which faults

bwa waits 67,000 times, mostly while its scout has other pages on their way, so we expected it to gain about a second. Five
runs each on an 8-core VM, with throw-away patches:

| Woken early | bwa, s |
|---|---|
| Never | 11.1, 11.9, 11.9, 11.9, 12.5 |
| **For the only page on its way** | 11.6, 12.3, 11.5, 11.7, 12.2 |
| For any miss, one at a time | 12.5, 11.2, 11.6, 11.5, 11.6 |
| And for pages that were asked for less than the delay ago | 12.0, 11.5, 12.0, 12.4, 11.2 |

The runs do not separate them, nor did three each of kraken2 and minimap2, so the narrowest was kept. It needs a polling
loop, and so does nothing on a crowded machine. We have not measured it on a real network, whose round trips vary more: the
delay should then settle on the slower ones, and gain less.
