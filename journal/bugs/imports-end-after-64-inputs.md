# Imports end after 64 inputs

Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** A job that has read 64 ordinary files in long reads shares no index through its heap any more, although it has closed them all.

Two jobs each read 70 inputs of 1 MiB, which are no indexes, and then load a sealed index. Each lends a copy of its own.

Equal pages should be lent once. The limit is "at most 64 files through its heap at a time".

**Cause,** from reading the code of 0.4.0: src/files/imports/imports.cc:62 takes a place for any file before it is known to be an index, and imported_slots.cc:34 never frees one.

**Fix** of `imports-end-after-64-inputs`. The 65th file takes the place of one that is not known to be an index: a lost one, or else the smallest. No slot depends on such a file.

**Test.** `test_an_index_is_shared_after_many_other_inputs` in `test_sharing_heap.py`.
