# Short reads of an index fill the node

`short-reads-of-an-index-fill-the-node` was found by the tester of the promises. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** Short reads at random places of an index fill all of the node's memory within a second, and each read then waits for up to 1.5 s.

No node fails, the index is in the cluster's memory, and all options are the defaults. A job of a few megabytes reads blocks of 4 KiB in eight threads, as a database does. Its node of 64 MB is soon full, and gives about ten reads a second until it has dropped those pages. Then it begins again. A mount does the same. A job of 16 MB beside it, which is within its share, lost 200 pages and waited 480 ms for one. A wait for a page should end within 50 ms plus disk time even if the holder is dead, and docs/reading.md gives read-ahead an eighth of the node.

**Cause,** from reading the code of 0.4.0: src/files/reads/server.cc:112 drops only the pages that a read has passed, so each read that ends inside a page leaves that page staged. Nothing bounds these: line 256 only makes the next answer shorter, and they are not evicted when memory is awaited. They go when nobody has touched their run for one to two seconds (line 277). Meanwhile each charge of memory (src/files/reads/staged_pages.cc:39) waits. By reading, a larger node loses 8 to 16 KB for each read a second.

**Fix.** A read's last page is dropped at once if staged pages take over a thirty-second of the node, or over a quarter if the read continues a pass.

**Cost.** Under that pressure, two reads of one page fetch it twice.

**Test.** `test_short_reads_at_random_places_do_not_fill_the_node`.
