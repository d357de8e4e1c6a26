# An upgrade calls a whole volume incomplete

**Fixed.** Found by the tester of the volumes' fixes. It came with [the count of files](emptied-run-dir-hides-lost-writes.md), and no release has it.

**How it showed.** A daemon of a build between 0.4.0 and 0.5.0 was killed with an unsaved write. The next one made the write again, and yet called the volume `incomplete`.

**Cause.** The promise had grown by two bytes. The shorter one could not be decoded, and so passed for that of 0.4.0, which leaves no writes.

**Fix.** Any promise that goes on after 0.4.0's part says that its writes were left.

**Cost.** The bytes of such a short promise are not compared with its files.

**Test.** `test_a_promise_that_counts_no_files_is_no_loss`.
