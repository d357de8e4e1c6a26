# Raw unmap stalls faults

Found by reading the manual and journal of 0.4.0 against its promises.

**KP12, open.** A raw `munmap` or long `MADV_DONTNEED` of a paged heap stalls its process's faults, by about 350 ms for 1.4 GB. Still one call. The figure is of `munmap` before slices. It has no test yet. See [written-heaps](written-heaps.md).
