# A thread that discarded its idle stack crashed in the hook

**How it showed.** A tester of the core gave `MADV_DONTNEED` to a thread's stack up to within 300 bytes of its last frame, and got SIGSEGV.

**Cause.** The C library's `madvise` needs no stack. The hook does, and its own frames were emptied.

**Fix.** A discard that ends within 512 bytes of the hook's frame stops at the page before. What it leaves lies below the caller's frames, so the program has no use for it.

**Test.** `discards_its_stack_up_to_its_last_frame`, which crashed without the fix.

**Cost.** That one page stays.
