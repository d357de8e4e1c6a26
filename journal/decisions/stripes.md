# Stripes across racks, and adoption

**Result.** Where whole copies do not fit, mirrors keep the parity of pages from several racks. After a rack's loss, 1% to 9% of its pages came from disk, in place of 93%.

## The problem

With 69% of idle memory in use, under a third of the pages had a [second copy](second-copies.md). A rack's death sent the jobs to their disks.

## Options

`bench/run outages --cases rack`: two jobs need 69% of ten lenders in five racks, and one rack dies. "Crowded" runs shared their machine with two simulations. The others had 16 cores to themselves.

| Option | Worst second | Lost pages that came from disk |
|---|---|---|
| Second copies in other racks, with adoption, crowded | 28%, 19%, 15% | 93%, 92%, 94% |
| **Stripes of 4+1 across racks**, crowded | 52%, 62%, 49% | 8.5%, 2.5%, 1.3% |
| **The same**, not crowded | 74%, 87%, 65%, 77% | 1.2%, 0.7%, 6.5%, 1.3% |
| No racks are known, and two of ten die: second copies (848d0d81) | 20% | 85% |
| The same with stripes | 30%, 30% | 50%, 47% |

The first row is 77e408c8 with `kFoldBelow` below zero and `kLeftForStripes` at a quarter. Whole copies stay while they fit, since they cost no transfer when a page leaves, and serve at once.
What stripes cost an undisturbed job was lost in the noise: 12,000 to 16,000 faults a second against 9,000 to 21,000.

**8+2 was not built.** With two pages of a stripe in each rack it takes the same quarter more memory as 4+1 with one, and outlasts the same rack. By arithmetic it doubles the transfers for each page that comes or goes,
and a rebuild reads eight pages in place of three. Its two parities would have to agree on their stripes while every fault changes them. It would win the last two rows. Among 400 lenders, two deaths seldom share a stripe.

## The design

Single parity had lost once, for three reasons. Each has an answer now.

| Then | Now |
|---|---|
| Each line cost a whole rebuild. | A page is rebuilt once. The other lenders take their pages out of the stripe, and what is left is an ordinary replica, with the tags of its lines. |
| Bursts of leaving pages left stripes behind. | Each message names those that left in the one before, and each page has a sum. A stripe that cannot be solved is dissolved, and its lenders send their pages again. |
| Faults still went to the disk. | Pages are folded after 40 ms, since at this load every fault moves one. A rebuild needs no snapshot: a page that leaves meanwhile is taken out by the same message. |

The mirror then *adopts* the page, at its owner's request. Nothing passes the owner, so the fixed 32 MB/s no longer holds. [Its pace](recovery-at-size.md) was later parted from the refill's.

At first 9% came from disk in the simulator. Owners' duplicates filled the lenders to 75%, the mirrors were chosen unevenly, and full ones were sent 10,000 pages a second that they refused.
Duplicates now leave three tenths free, and a full mirror takes only as many pages as have left. Together with even mirrors, that gave 0.7%.

## A fast site in the simulator

`pagelend-sim rack --fast`, with one thread in each job, which charges nothing for processors. Cells are thousands of uses a second for each job.

| Nodes | Paging to `nvme` | Lending | Worst second after a rack's death | After jobs start on a third of the lenders |
|---|---|---|---|---|
| 48 of 64 MB, in racks of 8 | 13.8 (nodes of 256 MB) | 29.2 | 98% | 94% |
| 24 of 1 GiB, in racks of 4 | | 33.2 | 97% | |
| 1,200 of 64 MB, in racks of 64 | 13.7 | Did not end in two minutes | | |

On 1 GiB, mirrors had adopted all 625 MiB within the first second. A run of 24 nodes of 8 GiB did not end in two minutes either, so recovery at full size is not shown.
In these runs most pages reached lenders by refill after the jobs had filled their memory, and not as they were evicted. That was not traced.

## A rebuild that never ended

A rebuild was timed by the name of the wanted page. If that page's lender had only been paused, and took it out before the others had answered, the stripe stayed marked as being rebuilt.
Requests for its other pages then went unanswered, and each kept one of the mirror's 512 places for such requests. It cost disk reads, never a byte, and was found by reading. Taking the wanted page out now ends the rebuild.

## What is left

- A rebuild leaves the stripe's other pages unprotected until they are sent again. So does the end of a large job, whose pages leave too quickly to be taken out.
- Shared pages are rebuilt but not adopted. Their readers load them again from the mirrors.
- Lines through stripes are tested, but no real program was timed on them.
