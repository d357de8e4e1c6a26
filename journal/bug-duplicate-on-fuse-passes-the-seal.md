# A duplicated descriptor on FUSE passed the seal

**Fixed for reads.** A mapping of such a descriptor is still the kernel's, and unchecked. Found by the tester of promises. Release 0.5.0 has it.

**How it showed.** A sealed index on FUSE had a damaged page. After `dup`, or as `grep x <index`, a job read that page with status 0.

**Cause.** The agent [could not tell which file such a descriptor reads](bug-replaced-on-fuse.md), and so left it unchecked.

**Fix.** With a seal it need not know. It reads the descriptor itself, and [ends the job at a byte that differs from the seal](evidence-from-file-servers.md).

**Test.** `test_a_duplicate_on_fuse_is_checked`.
