# Look at index fails a writer

**Open.** Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** An open for writing with O_NONBLOCK, as `truncate` makes, now and then fails with EAGAIN while jobs open or read an unsealed local index.

"No writer waits", and an index "has no lease".

**Cause,** from reading the code of 0.4.0: src/seal/change_watch.cc:70 takes a read lease for a moment at each opening, and after each read once the ctime has moved. The gate does not cover it.

**A possible fix,** not yet tried: have the gate hold other opens during that moment. It would have to be the gate's own process, since a group of the daemon's would hold every reader of the index if the daemon stopped just then.
Skipping the lease for a version that was settled before would make an index of a database that is open for writing, and end its readers.

**Test.** `tests/bugs/indexes/look-at-index-fails-a-writer.py` is expected to fail.
