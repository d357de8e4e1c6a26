# A dead daemon's call can map a page of zeros

**Open.** It was found by reading, is older than shards, and has no test.

A daemon maps a page of an index into a process with `UFFDIO_CONTINUE`. That call waits for as long as the process holds its mapping lock, and not even the daemon's death ends it.
The next daemon does not serve that process until the call has returned. But it empties the index's shared copy at once.

Any reader can fill a hole in that copy with zeros, which is why only the daemon's own table says which pages are there. If one does so at that very page before the old call goes on, the call maps those zeros, and the process reads them.

A cure would be to unmap the index from such a process once the old call has returned. A thread could still read the page before that, so the copy should rather not be emptied until then.
