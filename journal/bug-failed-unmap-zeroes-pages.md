# A call that failed turned evicted pages to zeros (a raw one is still open)

**How it showed.** A tester of the core had `mmap` with `MAP_FIXED` fail under `ulimit -v`, and `munmap` fail on a range whose last page was sealed. A plain run keeps its memory. The job read 16 MB of zeros, with status 0.
0.2.0 does the same.

**Cause.** From Linux 6.12 the kernel queues the event of an unmap while it gathers the mappings, and sends it even if it then puts them back. The node believed it, and let the stored pages go.

**Fix.** Before it applies such an event, the node asks the kernel whether the range is still watched. It can be after a success too, if something has moved in or the mapping below has grown. So a hook notes its call and how
it ended in the memory that it shares with the node, and after a failure waits for an answer. The node drops that call's events. The next daemon finds the same note.

Of a raw call the node knows only that the range is watched, and cut off from what lies below. Growth that `mprotect` has cut off looks the same, so it ends the job.

| Option that lost | Why |
|---|---|
| Foresee the failure in the hook | It would copy the kernel's accounting, and race with other threads. |
| Unmap the range after a failure, as POSIX allows | A program that works on Linux would crash. |
| Keep the pages whenever the range is watched and cut off | A raw shrink, growth and `mprotect` would read old bytes for zeros. |

**Tests.** The scenarios `mapping_that_a_limit_refuses_leaves_what_was_there` and `calls_that_a_seal_stops_leave_what_was_before_it`, and `test_no_byte_changes_in_silence` for a raw call. Each failed without the fix.
The check of raw calls first did nothing: just after an event has been read, the kernel still says that it is busy.

**The fix had two bugs at first,** which its tester found.

| How it showed | Cause | Now |
|---|---|---|
| **Old bytes in place of zeros,** after `munmap`, a raw `mremap` and any call that failed | The note was matched by its range, so a later failure was laid on an earlier event. | A call that can fail so first waits for the node to apply all earlier events (`unmapped_tail_grows_back_before_a_call_fails`). |
| A correct job was ended, after `munmap`, growth and `mprotect` | A hook's success looked like a raw call. | No event is suspected while a hook may have caused it (`unmapped_tail_grows_back_and_is_protected`). |

If the `munmap` and the `mremap` in the second row are both raw, the job is still ended. We keep that, since the old bug gave wrong bytes.

**Cost.** One more call to the node for each `MAP_FIXED` of a paged process. The event of a raw unmap is applied some 50 µs later.

**Still open.** A raw call that fails so ends the job, and `test_the_job_goes_on` is expected to fail. So does any such failure beside another thread's `fork`, if the child reads that memory: the event has made it doubtful before it is dropped. The node misses a raw call's failure if another event comes before it has looked, or a hook has unmapped something since the last call to the node. The pages are then zeros, as before, and `test_a_raw_call_that_fails_after_a_hooks_unmap_leaves_no_zeros` is expected to fail. Left to try: a page that is still present in the range would prove the failure.

**A second tester** had `munmap` fail at the end of a range, inside a huge page, and read zeros again. We had thought that only a seal or a limit could stop the kernel so late. Now every `munmap`, and every `mremap`
that shrinks or has a target, first waits for the node. That costs each of them one call to it. `unmap_that_ends_inside_a_huge_page_leaves_what_was_before_it` failed without that.

**A third** saw `munmap` then wait for ever beside threads that made raw discards without a pause, as `mmap` always had. The node hears no call while an event is on its way. Discards now count towards holding the threads, but only while a call waits:
a burst of the C library's own must get nobody stopped. `hooks_get_on_beside_endless_raw_discards` hung without that.

In a paged process, `munmap` became 35% slower by all this, and `MAP_FIXED` 53% ([figures](../docs/figures/speed.md)).
