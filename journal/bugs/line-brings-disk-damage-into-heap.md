# Lines brought later damage of an index into a heap

The tester of genomics programs found `line-brings-disk-damage-into-heap`.

**How it showed.** kraken2 had read a sound, local `--index`. The disk damaged the file, lenders restarted, and another job loaded it. About 100 of the first job's 20,000 results were wrong, with status 0.

**Cause.** An imported page is compared with what the job read whenever it comes whole. Its lines were not, and were refused only for a file on a server.

**Fix.** For an index without digests, the node keeps a keyed hash of 32 bits for each line, and compares each line that lands (`LineChecks`). One that differs counts as lost.
The thread then faults, and gets the job's own copy. Files on a server get lines in the same way, which they did not before.

| Option that lost | Why |
|---|---|
| Refuse all lines of such an import | kraken2 with `--index` would get none. |
| Bind a line's tag to the page's content | Nodes of 0.4.0 could not serve it. |

**Cost.** 128 bytes of tables for each imported page, or 1.6% of the index, only for a program with lines on and an index without a seal. They are charged to the node.
Where the tables have no room, that page gets no lines. Each such line is copied and hashed once on the loop's thread. A damaged line passes with a chance of 2^-32.

**Test.** `test_damaged_imports.py`, which reads a wrong word on 0.4.0.
