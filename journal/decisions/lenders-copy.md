# Whether a fetch takes the page from its lender

**Result.** A lender keeps its copy after a fetch while memory is plentiful, so evicting the unchanged page sends nothing. In a shortage the owner releases it.

## Problem

In the original design a fetch removes the page from its holder, so each clean eviction is a push.
About 95% of kraken2's evictions are clean, so that doubles its traffic. Leaving the copy makes those
evictions free, but the copy of a resident page uses idle memory that another page could have.

## Options

One thread reads a 90 MB heap at random on a 64 MB node, with eight idle lenders, under the test
conditions, for 13 s. Two runs each, side by side on a machine with other work. "Take" was a one-line
change that is still in the code, as the branch for scarce memory.

| Option | Accesses a second | Pages pushed | Wait p50, p99 |
|---|---|---|---|
| Take on fetch | 12,827; 13,009 | 54,011; 54,111 | 176, 544 µs; 176, 544 µs |
| Leave the copy | 13,827; 13,957 | 11,530; 11,529 | 172, 304 µs; 176, 296 µs |

## Choice

Both, by the state of the cluster. The copy stays while more than an eighth of idle memory is free.
(It has since become a quarter.) Below that the owner releases it after the fetch, and once an epoch releases copies of resident pages.

- The owner decides, because the lender cannot tell a duplicate: a clean eviction sends nothing, so
  the page that it served last may be the only copy again. Dropping "duplicates" first on the lender,
  which was the first idea, would drop exactly the pages that were used most recently.
- A fetch has no "take" flag. With one, a lost reply loses the page, and asking again reads the disk.
  A separate, batched release keeps fetches repeatable.
- Releases are not acknowledged. A lease renewal carries the owner's count, and a lender that has
  more answers with a list of its runs. That one mechanism clears strays from lost releases, lost
  acknowledgements and notices that crossed a push.

## Wrong guess

The gain was expected in throughput. It is 7% there, since a fault mostly waits for the round trip.
It is the tail that halves: the pushes of one batch of evictions sit in front of the next fetch.

## Finding the copies at full size

The search looked at 65,536 pages an epoch, and its test had 100. A set of 90 GB would have taken 180
epochs, against a promise of three. Scanning faster would scan all frames once an epoch. So a fetch that
leaves a copy lists its run, and only listed runs are swept (89e0a3a).
