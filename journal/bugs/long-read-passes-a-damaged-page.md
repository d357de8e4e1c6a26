# A long read passed a damaged page

**Found** by the tester of indexes, as `long-read-passes-a-damaged-page`. It took a reader that was kept off its core.

**Cause.** The node cut a full stream off instead of saying `damaged`, and the reader then read the file unchecked.

**Fix.** The last answer waits for room, and the fall-back is checked.

The reproducer expects EIO at each try. Its job is now ended at the first, so it can no longer tell.

**Cost.** None that was measured.

**Test.** `test_the_nodes_last_answer_waits_for_room` in `test_index_versions.py` fails on 0.4.0.
