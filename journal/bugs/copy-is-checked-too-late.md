# A copy to a file was checked too late

**Fixed.** Release 0.5.0 has it.

**How it showed.** A server gave one wrong byte of a sealed index, once. `sendfile` put it into a file, and the job had status 0. A write to the index that is undone at once could do the same, also to `copy_file_range`.

**Cause.** The kernel copied each part, and the agent then read that part again to check it. It never saw the bytes that were copied.

**Fix.** A file gets checked excerpts, [as a pipe or a socket does](sent-pages-change-after-their-check.md). So `copy_file_range` of an index no longer clones blocks.
Only the kernel's hashes and ciphers, which [need whole messages](copy-in-parts-splits-a-message.md), are still checked afterwards.

**Test.** `test_a_copy_to_a_file_is_checked_first`.
