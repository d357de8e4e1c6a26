# Sharing an index that is read into the heap

**Result.** An index that is read into a heap is lent once for each alignment, and not once for each job. Forty bwa jobs held 1.4 times their index.

**Partly replaced** by [images-and-imports-by-default](images-and-imports-by-default.md): an import no longer stands in for the `read`.

kraken2 by default, and bwa always, read their index into allocated memory. Each job then wrote 80
to 90 MB to its scratch file and lent the same again. Only the third option was built.

| Option | Why not, or why |
|---|---|
| Name evicted pages by a hash of their content | The heap is shifted against the file, so pages match only other heaps. It needs an entry for each page, tells users what others hold, and every job still writes its scratch file. |
| Keep one shared set, and compose each heap page from two of its pages | Two pages on the wire for each fault |
| A shared set for each shift, which stands in for the read | One page a fault, nothing written, and the seal still vouches for every byte |

The shift is the same in every run of a program, but only modulo 4 KiB: the kernel may place the
buffer on either half of an 8 KB page. So the heap's pages are aligned to the file and not to their
addresses, or there would be two copies.

The pager needed no new kind of page. A scratch slot already means "one content, reference-counted,
private on the first write", which is right for fork, discard and mremap too. Imported pages are
slots from a range of their own. When a writer appears, only the table behind those slots changes.

A wholly lazy read would turn each first touch into a round trip: about 1.2 s for the 7,000 pages
that fit, by calculation, against some 50 ms in order. So the call fetches what fits before it returns.

One job with a tenth of its reads and five idle nodes, on a busy machine, in this order:

| | kraken2 | Written | bwa | Written |
|---|---|---|---|---|
| Unsealed | 2.45, 2.56, 2.54 s | 90 MB | 4.57, 5.43, 4.64 s | 80 MB |
| Sealed, cold | 2.56 s | 5 MB | 4.46 s | under 1 MB |
| Sealed, warm | 2.18, 2.04 s | 5 MB | 3.60, 3.31 s | under 1 MB |

40 bwa jobs hold at most 1.4 times the index. With their private pages it is 3.6 times, because each
also lends about 5 MB of its own heap. That heap is its reads and results: written once, and needed again
at the end. It must be somewhere, and we found no place that meets the target of 2 for free.

| Where the heap goes (`bench/run micro sharing`, 8-core VM) | Lent, in indexes | One job's misses | Its time |
|---|---|---|---|
| To lenders, as now | 3.35, 3.38 | 97,000, 98,000 | 11.5, 11.6 s |
| It stays resident: a throw-away patch that never evicts a dirty page | 1.61 | 119,000 twice | 12.4, 12.6 s |

## What the private pages are

Three jobs' lent pages were counted each epoch, and every dirty page that they evicted was recorded.

| Question | Answer |
|---|---|
| How many are lent? | 440 to 490 at the start, nine in ten of which hold reads, and 620 to 740 at most |
| Superseded? | A write releases the copy: 2,100 dirty evictions a job leave no more than the above. |
| Copies of resident pages? | Up to 6%, and a fifth in the last epoch |
| The same in other jobs? | 14 of about 880 in two jobs, and one in all three |
| Compressible? | To 0.29 to 0.31 with LZ4, and 0.19 to 0.22 with deflate. These reads' qualities are constant, so real ones would shrink less. |

So only compression could help. With throw-away patches, on another 8-core VM (one run of 40 jobs, and three of one):

| Option | Lent, in indexes | One job's misses | Its time |
|---|---|---|---|
| As it is | 3.65, 3.67 | 97,000 | 11.2, 11.4, 11.3 s |
| Pages that [the compressed tier](compressed-tier.md) takes are not lent, and it is always open | 2.76 | 106,000 | 12.0, 11.9, 12.0 s |
| Runs of the index get more copies only for 20,000 fetches a second | 3.51 | 96,000 | |
| Both | 2.49 | 106,000 | |

Lending compressed pages would give 2.0 to 2.1, by calculation. Lenders would need cells of many sizes, and each page's length
would tell them about its content. Leaving the heap on the disk would slow jobs while memory stands idle. Lent memory is the
cheaper thing to spend, so nothing was changed, and the target is missed.

minimap2 gains nothing: it reads its index in small pieces and builds hash tables from them.
