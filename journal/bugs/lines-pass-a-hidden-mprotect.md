# Lines pass a hidden mprotect

**Closed:** by default, and by an entry, [only listed builds get lines](../decisions/listed-digests.md). With `--lines` or a digest, this is [the user's word](../../docs/lines.md#your-word). Test: `test_an_entry_changes_no_unlisted_program_that`. The rest is of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW29, open.** A raw `mprotect` of generated or hidden code goes unseen, and lines still read that memory. The search reads code only as compilers write it. Expected to fail: `test_no_line_passes_a_hidden_mprotect`. See [lines](../decisions/lines.md).

**Ways that were weighed,** by reading. None was built. A userfaultfd reports no `mprotect`, and an absent page cannot be tested for access without the fault that lines exist to avoid. A look at the mappings now and then leaves a gap. A filter that refuses raw calls would be inherited by every child, whose loader makes them. `perf` records of mappings would tell in time, but take a ring for each thread or core, and each load would have to look at all of them.

**Tried,** in a program of its own on Linux 7.3. An `mprotect` of a missing page sent the userfaultfd nothing, and left the page's entry in `pagemap` as it was. So only the mapping shows it.
`PROCMAP_QUERY` reads that exactly, in 575 ns (three runs of a million, at a load of about 60). Each load of a line would need it, also one that hits the cache, which would undo most of what that cache gains. It was not put into the stubs.
