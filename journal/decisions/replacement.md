# Choosing victims without seeing hits

**Result.** The pager sees no hits, so it measures how soon each class of victims returns, and evicts by that. bwa's misses fell from 313,000 to 93,000, where exact LRU has 89,000.

**Replaced** by [sweeps](sweeps.md), which keep the measuring and have no queues.

## Problem

The pager sees faults but not hits, so the first policy was first-in first-out. On running nodes bwa
missed 317,000 times, where exact LRU needs about 87,000. kraken2 is uniformly random: nothing can
help it, and anything that costs time hurts it.

To compare policies I recorded page traces of the five programs with a small Valgrind tool. They are
close to the real thing: the first policy misses 313,000 times on bwa's trace and 441,000 on
kraken2's, against 317,000 and 438,000 on running nodes.

## Options

Thousands of misses in the 8,048 frames that a 64 MB node can use. "Loop" is 1.4 times memory.
"Phases" is a hot set that moves ten times. With sampling, the second figure is the extra local faults.

| Policy | bwa | kraken2 | minimap2 | MEGAHIT | SPAdes | Loop | Phases |
|---|---|---|---|---|---|---|---|
| FIFO | 313 | 441 | 149 | 200 | 35 | 325 | 208 |
| Exact LRU, for reference | 89 | 430 | 137 | 133 | 32 | 325 | 72 |
| Sampling: oldest tenth unmapped | 116 + 395 | 435 + 112 | 141 + 67 | 121 + 215 | 31 + 9 | 325 | 135 + 136 |
| Sampling: oldest quarter | 91 + 918 | 433 + 279 | 139 + 163 | 127 + 4,119 | 32 + 13 | 325 | 84 + 326 |
| Credit by refault distance, fixed rule | 129 | 436 | 130 | 249 | 39 | 325 | 254 |
| Classes with measured rates, oldest first | 103 | 438 | 126 | 169 | 31 | 211 | 114 |
| **The same, from both ends** | 93 | 439 | 115 | 154 | 34 | 139 | 95 |

Sampling and fixed credit are in commit 6c380f9, as models that run on the traces.

**Sampling by re-fault** pays a local fault for each sample: 8 µs at the very best, and 50 to 70 µs
with the wake-ups that we measure. At 50 µs, the tenth costs bwa 20 s to save 34 s of misses, and
costs kraken2 6 s to save one. The chosen policy saves more, for nothing. So the pager got no hook.

**Read-write protection by userfaultfd** would make samples cheap. This kernel is built with it but
does not offer it (`UFFDIO_API` gives features 0x1ffff), so I could not time it. Its patches also
forbid it on a range that uses write protection, which is how the pager finds dirty pages. It has
little left to win: given every hit for free, the chosen policy goes from 93 to 91 on bwa and from
154 to 136 on MEGAHIT.

**Fixed credit** (GreedyDual: a page that came back twice as soon stays twice as long) was my first
guess. A steeper rule gets bwa down to 108, but then kraken2 rises to 501 and the phases to 373,
because pages that have died keep their long leases. No constant suits both.

## Choice

An eviction is itself a free experiment: the time until the page returns is exactly what a policy
wants to predict. So pages fall into eight classes by their mean absence, and each class has a
*measured* rate of return. A class gives victims in inverse proportion to the square of that rate,
and at least 1/4096 of an even share. When a hot class dies, its few victims stop coming back, and it
is drained. With uniform keys all rates are equal and nothing is lost.

The constants come from a random search and then single steps, on these traces and two of the public
ones, so the figures flatter it a little. The results hardly depend on them: bwa stayed within 88 to
94 over twenty settings. Averaging the heat of neighbouring pages gained under 1%, and is left out.

## What went wrong on the way

- **Loops gained by luck.** All of a loop's pages land in one class, which is FIFO again. Always
  taking the newest page fixes loops (115) but keeps dead pages for ever (MEGAHIT 305, kraken2 482).
  Making each end of a class a source with its own measured rate got both.
- **Fewer misses, slower job.** A real loop over 90 MB fell from 600 to 430 MB/s with a third of the
  misses. Each resident stretch ended the read-ahead stream, and restarting takes eight round trips.
  Longer runs of victims and giving neighbours one class did nothing. Starting a new stream with the
  old window gained 10%. Letting a long stream skip the stretch gave 820 MB/s.
- **Ages.** Lenders compare pages by age, and time since the fault makes the hottest page look
  oldest. A victim's age is now its source's mean absence. Against the smaller of the two, that cut
  disk reads on loops from 552,000 to 374,000 (50 nodes), and pushes dropped within their epoch in
  the herd from 14% to 1.3%. The page's own mean absence was too noisy (7.6%).
- **Eviction ran away.** A victim on its way to a lender frees nothing for 150 µs, so each batch
  called for another until a sixteenth of memory was in transit. Full nodes left 380 of 8,192 frames
  unused. Waiting 1 ms unless pages keep arriving made it 150, and disk reads at 120% demand fell
  from 188,000 to 141,000 with uniform keys, and from 68,000 to 42,000 with uneven ones.

## Since run-ahead

Run-ahead's scouts report the resident pages that they see used. With those reports FIFO with a
second chance is as good as this policy on the five programs. One run each, side by side at a load of
130, in thousands of pages fetched: bwa 96 and 96, kraken2 439 and 442, minimap2 153 and 140, MEGAHIT
151 and 153, SPAdes 37 and 37. The classes matter where there is no scout, and for loops and scans.

## Not done

- Dirty pages cost more to evict, and the policy does not know which they are.
- Loops of over twice the memory return too late to be learnt, and miss as under LRU.
