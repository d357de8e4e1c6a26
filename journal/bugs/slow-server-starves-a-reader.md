# A slow server starves a reader

**Fixed.** Found by the tester of clients. It breaks I1 and I8, and 0.4.0 has it too.

**How it shows.** Each read of an index's server takes over 2 s, and the cluster keeps no copy, as with no idle memory or `lend = false`. Then `md5sum` of 400 KB under `pagelend run` never ends,
and the server is asked for the same two ranges in turn. That held for 5 of 5 readers, with and without a seal. The same reads ended without pagelend, and beside two idle nodes.
It was first seen on NFS in an overloaded guest, where a reader took 25 s for each MiB.

**Cause.** `Server::Stream::send_pages` (`src/files/reads/server.cc`) sends nothing until every page of an answer is staged. While a stream waits and nothing arrives, nobody asks for its pages,
so `drop_unwanted` takes those that it has after 1 to 2 s. When the rest arrives, the first are fetched again, and the rest is dropped meanwhile.

**Fix.** `Server::tick` asks anew for the pages of each answer that a stream waits for, before it drops any.

**Cost.** A stream that waits for a hung server keeps the rest of its answer staged, which is up to one run of pages.

**Test.** `test_slow_reads_of_servers.py`.
