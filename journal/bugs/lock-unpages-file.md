# Locking one page took a paged file out of the limit

**How it showed.** A tester of scouts locked 4 KiB of a mapped file of twice the node. All of it then stayed resident, and the report said that the job had written to it. 0.2.0 does the same.

**Cause.** A paged file's stand-in is writable, so `mlock` fills it by write faults. The node took that for a write, and gave the file back to the kernel.

**Fix.** There the hook locks on fault, and then fills the range by reading. **Test.** The scenario `locks_a_page_of_a_mapped_file`. A raw `mlock` is as before.
