# An image's swapped pages looked like a process's own

**How it showed.** The review of 0.2.0 found it by reading. A process leaves an image only if it has no pages of its own there, which a device may be reading.
The line `Swap` of smaps also counts the shared memory under a mapping. So on a machine with swap, a write to a shared heap could end its job.

**Fix.** That check goes by `Anonymous` and `SwapPss`, which leaves shared memory out.

**Test.** `ProcMaps.TellsAnImagesSwappedPagesFromCopies` has only the parsing. The job's end has not been reproduced.
