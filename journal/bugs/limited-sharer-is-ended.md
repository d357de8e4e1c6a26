# A sharer under `ulimit -v` was ended when it wrote

Found by the review of 0.2.0.

**How it showed.** A process that was within a few MiB of `ulimit -v` or `ulimit -d` wrote to a heap that it shared, and its job was ended.

**Cause.** Private memory is made beside the image and then moved over it, which takes as many addresses again.

**Fix.** A process under either limit shares no heap, and the agent takes it out of its images before it sets one. Mapping in place was
considered: the memory would be unwatched for a moment, which the daemon's death could make a long one.

**Test.** `test_a_sharer_that_is_close_to_its_limit_can_write`.

**Cost.** Such processes each have their own resident pages of a heap. Mapped files are shared as before.

**What is left.** A tight limit that another process sets with `prlimit` on a running sharer still ends its job at the next write.
