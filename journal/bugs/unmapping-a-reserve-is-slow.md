# Unmapping a reserve took a thousand times too long

Once [a paged process unmapped in slices](../decisions/written-heaps.md), each 32 MiB cost it two round trips to its node, touched or not.
Runtimes map and unmap vast reserves: WebAssembly takes 8 GB for each instance. No byte was wrong.

| `munmap` of an untouched reserve, ms | 1 GB | 8 GB | 64 GB |
|---|---|---|---|
| One call | 0.07 | 0.05 | 0.2 |
| Slices | 9 | 42 | 233 |
| Slices that skip what is untouched | 0.12 | 0.07 | 0.11 |

These are means of three calls, on a machine with load 100.

The hook now asks the node where the next touched memory is, and all before that goes with its slice. Memory that the node does not page, such as a shared mapping, counts as untouched, so a paged process unmaps it in one call, as it did before.

Doubling a slice after each quick one needs no question. It was not built, since a table behind a long reserve would go in one call again.

`test_a_paged_process_unmaps_in_slices_only_what_it_has_touched` counts the calls, which were over 2,000.
