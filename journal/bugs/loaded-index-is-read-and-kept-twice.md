# Loaded index is read and kept twice

**Open.** Found by the tester of the promises. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** An index that jobs read into memory from `malloc` is read from disk twice, and the cluster keeps two whole copies of it.

Three equal jobs on three nodes load one sealed index, in peace and with default options. `status` then lists it twice, each at its full size. The cluster should read it about once and keep about one copy, whether jobs map or read it. All buffers have the same alignment, so I6's "one copy an alignment" allows one. For a reference index of 90 GB, that is 180 GB of lenders' memory and of the server's traffic.

**Cause,** from reading the code of 0.4.0: `read` is served from the index's own set (src/files/reads/server.cc:202), and the evicted heap is compared with a second set, shifted by `malloc`'s 16 bytes (src/files/imports/import.cc:67). That set is loaded from the file again (import.cc:62, src/seal/shifted_content.cc:61), and not from the first, which stays as well.

**A possible fix,** not yet tried: make a shifted page from two pages of the unshifted set, so that there is one set. At least load the shifted set from the first one's holders, and let the first go once nobody reads it.

CONTROL=1 aligns the buffer to a page.

**Test.** `tests/bugs/promises/loaded-index-is-read-and-kept-twice.py` is expected to fail.
