# The node fills a page of the heap, and erases its guard

**Open.** It can give a wrong answer: an access that should fault succeeds. It takes Linux 6.13 or later, and a program that calls `MADV_GUARD_INSTALL`. 0.5.0 has it too.

**How it shows.** A program puts a guard into its heap and reads a file across it. In a third of the runs on a busy machine, the read does not stop at the guard.

**Cause,** by reading. The node takes a guard for a discard, after which the pages count as untouched. When first touches walk towards them, it fills a run of pages with zeros, and the kernel lets that replace a guard's marker.

**What would fix it.** Refuse that advice with EINVAL in the hook, as the filter does for raw calls and as older kernels do. Programs then use `mprotect`.

**Test.** The last case of `test_a_read_stops_where_its_buffer_cannot_be_written`.
