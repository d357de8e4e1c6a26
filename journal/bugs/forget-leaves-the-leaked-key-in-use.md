# A new job used its index under a forgotten key

Found by the tester of the site's tools: `forget-leaves-the-leaked-key-in-use`. After `keygen --step forget` and a reload, a new job kept the index's old id for as long as its user's jobs overlapped on the node.

**Cause.** It was given the index that its user had open, with that index's set and key.

**Fix.** The table of open indexes is emptied when the key has changed. Running jobs keep theirs, so an index is in memory twice until they end.

**Test.** `test_a_job_that_starts_after_forget_leaves_the_old_key_to_those_that_run`.

For a change of key without `forget`, see [bug-leaked-key-opens-indexes](leaked-key-opens-indexes.md).
