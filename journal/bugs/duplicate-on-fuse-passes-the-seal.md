# A duplicated descriptor on FUSE passed the seal

**Fixed.** Found by the tester of promises. Release 0.5.0 has it.

**How it showed.** A sealed index on FUSE had a damaged page. After `dup`, or as `grep x <index`, a job read that page with status 0.

**Cause.** The agent [could not tell which file such a descriptor reads](replaced-on-fuse.md), and so left it unchecked.

**Fix.** With a seal it need not know. It reads the descriptor itself, and [ends the job at a byte that differs from the seal](../decisions/evidence-from-file-servers.md).
A mapping gets the node's pages of that seal. The node may have found another file under the name, so the agent first checks the mapped part of the descriptor too.
For a time such a mapping was the kernel's, or ended the job if the descriptor had been read before.
A mapping after a replacement must not be read from a new opening, which is the new file's. So where only the fingerprint is left, the node reads the job's own descriptor.

**Test.** `test_a_duplicate_on_fuse_is_checked`.
