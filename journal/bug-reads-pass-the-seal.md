# Reads pass the seal

Found by reading the manual and journal of 0.4.0 against its promises.

**KW4, open.** In 0.4.0: Many reads of a sealed index pass its seal: a cached local file, `sendfile`, async and raw reads, the 129th index. They go to the file itself. Try a look at the seal at close and exit. Expected to fail: `test_a_damaged_index_is_read_by_sendfile`. See [one-version-for-each-opening](one-version-for-each-opening.md).
