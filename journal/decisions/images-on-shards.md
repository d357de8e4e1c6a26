# Images on shards

**Result.** Shards serve a shared index too. One atomic byte for each page holds its state and its pins, so that no page is mapped while it is being punched out.

## The problem

A shared, mapped index is the main job, and shards served only a process's own pages. An image's state belonged to the loop, for a reason:
any reader can fill a hole in the memfd with zeros, and `UFFDIO_CONTINUE` maps whatever is there. So a mapping that overlaps a punch can give a job zeros for its index.

## The claim

`ImagePages` has one atomic byte for each page: there, leaving, being fetched, and a count of pins. Payers, spares and the loop's own claims stay with the loop, which alone punches.
A shard pins a page before it fills or maps it. A punch begins only by a swap from "there, and no pin", and no pin is given while one is under way.

| Question | Options | Chosen |
|---|---|---|
| When is the pin taken? | At the fault; when the bytes have come | The second. A page that is on its way needs no protection, and a shard that stops then holds nothing. |
| Who takes it out? | The shard, after its call; the loop, when it hears of the page | The loop. Otherwise a page could be punched before its table knew of it, and be there with no payer and nobody about to look. A shard whose process has gone gives its pins back from its unread news. |
| A page that another shard is fetching | Hand the fault back; fetch it too; watch it | Watch it for 3 ms, and then hand it back. Jobs with the same input fall into step, and would send every such fault through the loop, or fetch each page once each. |
| May the loop wait for a shard? | Until a deadline; never | Never. The mark of a fetch is only a hint, and two that fill a page write the same bytes. A shard publishes the page before the call that may wait for its process's mapping lock. |
| A page that is there already | On credit; free | Free. It has a payer, or gets one as a spare does. |

## Homes

Each MiB of an image has [a home](one-copy.md) among its mappers, which pays for its pages whoever has loaded them. Sweeps need that: a job's victims are punched in one call only if no other job's page lies between them.
A home used to have every page mapped for it. Now it only takes the charge over, and its table says that the page is resident. If it then touches the page, its shard maps it.
So a page of an image keeps its offer while it counts as resident. The charge is handed over without asking the node for room, which has none to give just when this matters.

## Indexes that were read into a heap

A slot that equals a page of an [import](images-and-imports-by-default.md) has no lent copy of its own, so shards handed all such faults back. That is every second reader of bowtie2's or kallisto's index.
The slot is now an *alias* in its job's table of locators: it names the shared page, and the MAC of the right bytes. The shard checks that MAC as the loop does, since an unsealed index may have been loaded again with other bytes.
Offers, patches and the policy of shards needed no change. It costs 16 bytes a page, only in jobs that have lanes.

## Figures

`bench/run shards ROW --data index --reads uniform --seconds 2` on a 32-core VM that did nothing else, in thousands of pages a second. Its cores waited for their host for 0.1 to 7 s in each 30.
These were taken before the deletion below, and before shards got their credit in turn.

| Row | Shards | p99, ms | Daemon's CPU; loop's, µs | `PAGELEND_LANES=0` | Target |
|---|---|---|---|---|---|
| `64` | 70, 84, 89 | 5.6, 3.4, 3.2 | 97 to 109; 8.4 to 10.7 | 36 | 137, **missed** |
| `fast` | 74 | 5.2 | 105; 10.2 | | 200, **missed** |
| `8` | 27 | 0.6 | 251; 16 | | 40, **missed** |
| `four` | 37 | 14.9 | 378; 23 | 8.6 | |
| `four`, where whoever loads a page pays for it | 25 | 13.6 | 495; 32 | | |

On a host that was busy, the same rows made 15 to 48, and one quiet run in between made 103.

**What binds one job.** In that run of 103, each shard was 84% busy, polling included. Of the daemon's cycles 22% went on waking the job's threads, 13% on waking lenders, 5% on flushes for punches and 4% on decrypting.
So a third is interrupts to other cores, as in the prototype. Of each 100,000 faults, 300 to 3,400 waited for credit, and 1,900 to 4,200 took over 1 ms. Most of those had a round trip of over 0.5 ms.

**What binds four.** A fifth of their faults wait for credit, so punching is too slow. Probably the jobs load unequal amounts, a home then refuses pages, and those cut its runs. That was not traced.

### Filling

`pwrite` takes the file's lock, which a punch holds during its flush. On the busy host that cost 12% of the daemon's cycles in spinning, and a shard holds all of its lanes up meanwhile.

| Way | CPU of a fill; a punch, alone, µs | `64` | p99, ms | Slow faults in a step of over 0.5 ms, of 100,000 |
|---|---|---|---|---|
| `pwrite` | 5.5; 1.2 | 76, 75, 82 | 4.4, 5.1, 3.7 | 3,171, 2,726, 3,079 |
| **`MADV_POPULATE_WRITE` and a copy, in the daemon's own mapping** | 7.8; 2.0 | 70, 84, 89 | 5.6, 3.4, 3.2 | 1,589, 750, 405 |
| `UFFDIO_COPY` into that mapping | 6.1 to 7.3; 1.7 | The run of 103 | 2.6 | |

The gain in rate is within the noise, and less than the prototype's quarter. The mapping was kept for the long steps that it removes. Its page tables cost a 512th of the index, which is charged, so only nodes with lanes have it.
`UFFDIO_COPY` needs a userfaultfd of the daemon's own, and the holder takes every one that it finds for a job's.
The punching threads have the shards' priority, since they hold that lock and make the room. On the busy host one pair of runs went from 39 to 48, and another from 28 to 25, so no gain is shown.

### Mapping into the other processes

The loop used to map each new page into up to eight processes. A shard must not wait for another process's mapping lock, so others now take a minor fault. But a process with lines takes no faults, and would fetch lines of a page that its node has.
So a line of such a page is refused, and the page is mapped. Four kraken2 jobs with `--memory-mapping` on a node of 256 MB, on a machine too busy for times:

| | Lines and pages fetched, millions |
|---|---|
| 0.5.0 | 4.23, 4.24, 4.21 |
| The loop maps into all | 4.44, 4.43, 4.42 |
| Nobody does | 4.65 |
| **A wanted line maps its page** | 4.26, 4.24, 4.29 |

One such job alone fetches 2.82 million, against 2.75 under 0.5.0. Shards and their free memory probably leave it that much less of the index.
