# Images on shards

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

