# First read is believed

**Fixed:** [both reads go past the cache of FUSE](../decisions/evidence-from-file-servers.md). See `test_a_server_gives_wrong_bytes_once`. The same wrong bits twice are [a stated limit](../decisions/stated-limits.md). What follows is the state of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW8, partly fixed.** In 0.4.0, wrong bits in a server's first read of an unsealed index reached every node, since a server's page was read once. It is now read twice, as a disk's is, and a job that needs it is ended if the two differ.

**Cost.** A server is read twice for an index without a seal, so a cold load can take twice as long.

**What remains.** On FUSE the second read can come from the kernel's cache. Direct reads are no cure, since some such servers fail them. A real node drops what it has read from that cache, and we tried that in a local cluster too:
the second read reached the server in one run, and not in another. Nor does the kernel drop a page that another program has mapped.

**Test.** `test_a_servers_page_is_read_twice`. Expected to fail: `test_a_server_gives_wrong_bytes_once`.
