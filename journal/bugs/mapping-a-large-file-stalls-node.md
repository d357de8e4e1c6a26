# Mapping a large file stalls node

**Fixed.** The reproducer is `mapping-a-large-file-stalls-node`. Found by the tester of heaps. Runs that showed it: 2 of 2, control 0 of 1.

**How it showed.** When a job maps a large file, every other job's faults on the node wait, also without scouts.

What happens: a job calls mmap on a (sparse, unsealed) file of 600 GB. The daemon's loop then works for well over 100 ms in one turn, and another job's fault waits as long.

What should: a fault ends within 50 ms plus disk time. The control maps a file of 10 GB.

**Cause,** from reading the code of 0.4.0: UnsealedPages (src/files/mapped/unsealed_pages.cc:33) calls OwnedSet::on_disk for the whole file, which sets one bit at a time (src/core/owner/owned_set.cc:107-110). This is by reading, not by a profile.

**Fix.** New pages are filled in by whole words, which costs nothing.

**Test.** `ALargeFileIsNotPutOnDiskBitByBit`.
