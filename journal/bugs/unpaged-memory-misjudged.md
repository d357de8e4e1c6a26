# Memory outside the pager was misjudged

Found by two tests that failed by chance on a busy machine. The node takes a process's size from `/proc`, subtracts what its tables show, and charges what is left beyond 8 MiB.

| How it showed | Cause | Fix | Test in `test_unpaged_memory.py` |
|---|---|---|---|
| `test_a_pool_shares_a_heap_that_overflows[write_all]` had an excess of 32 to 48 KB, in about one run of a hundred | The tables forget discarded pages before the kernel empties them, and learn of a worker's installs after it has made them. A look in between charged those pages for the next 100 ms. | A look adds nothing that a hook's discard or the unreported installs can explain. | `test_pages_that_are_being_discarded_are_not_outside` |
| The round `neighbours` broke `memory` in 2 of 4 plays of 60 faults | A small program uses half of the 8 MiB. The rest hid pages of a file that had gone back to the kernel, in each process. | While a process has such a file, only what it had outside before is uncharged. | `test_a_small_program_hides_none_of_a_file_that_has_gone_back` |

Both tests fail without the fixes. The first one's job was taken to have 30 to 39 MiB outside the pager, where it had 8.

The pool's own excess did not come again in 42 runs. A trace of them showed such false charges of up to 128 pages, on a node with a reserve of 64, so the cause is inferred. The installs have no test of their own.

**Cost.** None that we could name.

**Rejected.** Keeping discarded pages charged until the kernel has emptied them, which is the stricter account. The node would evict other pages for memory that is about to come back.
So for as long as a discard takes, its pages are resident and uncharged.

**KP33, open.** Discarded pages, stray halves and up to 6 MB of a read staging area are resident and uncharged. The simulator allows six halves. Expected to fail, for the staging area: `test_a_staging_area_that_has_been_read_is_charged`. It is charged only as far as it takes the process past its free 8 MiB. See [bug-zeros-from-the-staging-area](zeros-from-the-staging-area.md).
