# Imports end after 64 inputs

**Open.** Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** A job that has read 64 ordinary files in long reads shares no index through its heap any more, although it has closed them all.

Two jobs each read 70 inputs of 1 MiB, which are no indexes, and then load a sealed index. Each lends a copy of its own.

Equal pages should be lent once. The limit is "at most 64 files through its heap at a time".

**Cause,** from reading the code of 0.4.0: src/files/imports/imports.cc:62 takes a place for any file before it is known to be an index, and imported_slots.cc:34 never frees one.

**A possible fix,** not yet tried: reuse the place of an import that is lost, or that has no slot and no note.

**Test.** `tests/bugs/indexes/imports-end-after-64-inputs.py` is expected to fail.
