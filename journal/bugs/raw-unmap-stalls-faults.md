# A long unmap stalls its process's faults

Found by reading the manual and journal of 0.4.0 against its promises. See [written-heaps](../decisions/written-heaps.md).

**KP12, fixed in part.** A raw `munmap` or long `MADV_DONTNEED` of a paged heap stalled its process's faults, by about 350 ms for 1.4 GB.

**Cause.** A process gets no page until the node has followed each of its calls. The hook cut a discard into slices only while the process was not paged.

**Fix.** It always does. That costs a call for each 32 MiB. The test is `test_a_paged_heap_is_discarded_in_slices`.

**Open.** No hook sees a raw `munmap`. The kernel refuses every `UFFDIO_COPY` from the start of that call until its event has been read, and it sends the event only after it has freed the range. So the node cannot shorten that wait.
`test_a_thread_gets_pages_while_another_unmaps_a_large_heap` is expected to fail for that.
