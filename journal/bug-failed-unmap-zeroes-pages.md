# A call that failed turned evicted pages to zeros (open in one corner for a raw call)

**How it showed.** A tester of the core had `mmap` with `MAP_FIXED` fail under `ulimit -v`, and `munmap` fail on a range whose last page was sealed. A plain run keeps its memory. The job read 16 MB of zeros, with status 0.
0.2.0 does the same.

**Cause.** From Linux 6.12 the kernel queues the event of an unmap while it gathers the mappings, and sends it even if it then puts them back. The node believed it, and let the stored pages go.

## The C library's calls

**Fix.** A hook notes its call and how it ended in the memory that it shares with the node, and after a failure waits for an answer. The node drops that call's events, unless the kernel shows that the range has gone all the same.
The next daemon finds the same note.

| Option that lost | Why |
|---|---|
| Foresee the failure in the hook | It would copy the kernel's accounting, and race with other threads. |
| Unmap the range after a failure, as POSIX allows | A program that works on Linux would crash. |

**Tests.** The scenarios `mapping_that_a_limit_refuses_leaves_what_was_there` and `calls_that_a_seal_stops_leave_what_was_before_it`. Each failed without the fix.
Testers then found these, and each test failed or hung without its fix.

| How it showed | Cause | Now | Scenario |
|---|---|---|---|
| **Old bytes in place of zeros,** after `munmap`, a raw `mremap` and any call that failed | The note was matched by its range, so a later failure was laid on an earlier event. | A call that can fail so first waits for the node to apply all earlier events. | `unmapped_tail_grows_back_before_a_call_fails` |
| A correct job was ended, after `munmap`, growth and `mprotect` | A hook's success looked like a raw call. | A success leaves a note too. | `unmapped_tail_grows_back_and_is_protected` |
| **Zeros,** after a raw call that failed | That note then vouched for any later event. | It counts only for its own range, and only if it was unfinished when the node began to read. | `overflow_unmap_and_fail_to_replace_by_a_raw_call` |
| **Zeros,** after `munmap` had failed inside a huge page | We had thought that only a seal or a limit could stop the kernel so late. | Every `munmap`, and every `mremap` that shrinks or has a target, first waits for the node. | `unmap_that_ends_inside_a_huge_page_leaves_what_was_before_it` |
| `munmap` waited for ever beside threads that made raw discards without a pause | The node hears no call while an event is on its way. | Discards count towards holding the threads, but only while something waits: a burst of the C library's own must get nobody stopped. | `hooks_get_on_beside_endless_raw_discards` |
| A failure beside another thread's `fork` ended the job | The event had made the range doubtful in the child before it was dropped. | Each doubt knows its event's outcome, and the fork waits for that. | `overflow_and_fork_while_calls_fail`, which failed in 2 runs of 10 |

## Raw calls

Nothing tells how a raw call has ended, and its thread runs on as soon as the event has been read. A failure leaves the range watched. So does a success that a raw `mremap` follows, if that grows the mapping below
over the same addresses. The pages must stay in the first case, and be zeros in the second.

The first fix looked only whether the range was watched and cut off from below, and then ended the job. It did not look while other events waited, so it still gave zeros. And it ended correct jobs that
made a raw `munmap`, `mremap` and `mprotect` in a row. Before that it had done nothing at all: just after an event has been read, the kernel still says that it is busy.

**Fix.** The node now judges each such event, at a moment when no other is on its way, and serves no fault until then (`FailedUnmaps`). It leaves out what moves have filled and what later events have emptied, and takes the first sign that applies.

| Sign | The call has |
|---|---|
| A part of the range is no longer watched. | succeeded |
| Nothing is watched just below a part, so nothing can have grown. | failed |
| A page is present. | failed |
| No page is present although the tables have a resident one, and there is no cut, or no reason as below. | succeeded |
| `smaps` shows a cut between two mappings that are alike, and also a reason: a seal, a mapping that cannot be split, or a limit without room. | failed |
| It shows no reason, and either no cut, or one that a change of the mapping explains in a range without a hole. | succeeded |
| None of these | The job is ended, unless the range has nothing stored. |

| Option that lost | Why |
|---|---|
| Keep the stored pages until the range is watched anew, and take a fault there for proof of a failure | Growth is watched without anybody's asking, so it would read old bytes for zeros. |
| Look before the event is read, while its thread waits | Only the read tells the range, and an event can come between any look and the read. |
| Leave a marker in the entry of each evicted page, which a success would take away | That is exact, but see [what it takes](bug-raw-advice-overtakes-fork.md#a-raw-fork). |

**That fix gave zeros at first,** as its tester found. A missing resident page was enough to show a success, even if only its untouched half lay in the range. It must now lie there whole, and since the kernel may also have taken
it after `MADV_FREE`, a second sign must agree. `overflow_and_fail_from_an_untouched_half` failed before.

**Tests.** Those of `test_failed_calls.py`. Each scenario with raw calls that must pass gave zeros or was ended without the fix.

**Cost.** One more call to the node for each `munmap` and `MAP_FIXED` of a paged process, which made them 35% and 53% slower ([figures](../docs/figures/speed.md)). The event of a raw unmap is applied some 50 µs later,
and takes one more question to the kernel. If the range is watched again by then, the node reads `pagemap`, and for a range without a resident page `smaps` too.

## Still open

All of this needs a range that is wholly evicted and lies just above other paged memory, and a program that has changed more before the node looks.

- If the last two signs disagree, the job is ended. A failure does that if `mprotect` has joined the mappings again, or if they differed before.
  So does a success, if growth has covered every evicted page but not the whole range, and `mprotect` has cut it off: a limit that was just lifted would leave the same. A program that shrank, grew and protected at random met
  that within seconds. `test_the_job_goes_on` has both cases, and expects them to fail.
- A failure passes for a success, and gives zeros, if the program has also removed the reason, as by raising its limit. The kernel then shows exactly what a success and growth would leave.
  `test_a_failure_whose_signs_are_all_undone_leaves_no_zeros` is expected to fail.
- Joining the mappings alone gave wrong bytes once, in a run of all tests on a busy machine. 24 more runs did not repeat it, and the cause is not known. By reading, joined mappings count as a success whenever the look at `/proc` gives no answer.
  No fix was tried. That case of `test_no_byte_changes_in_silence` is marked as a race, with its assertion unchanged.
- A child without an agent shows the node no `/proc`, so there a cut alone ends the job, and joined mappings count as a success.

**Ending the job there was built, and taken back.** A limit mostly refuses a call that adds addresses, and the hole that it would have filled stays. So a range with a hole was never taken for a success. That turned the zeros of
`overflow_fail_join_and_lift_the_limit` and `overflow_fail_and_join_in_a_raw_child` into an ended job. But within minutes a tester had a plain program ended by it, in 7 runs of 7: one thread called `dlclose`, which is a raw `munmap` in the loader,
and another's `realloc` grew over the library's evicted array. Having the hook wait for earlier events would not do, since the `munmap` can come between that and the growth.
Nor did the rule cover a process that is already beyond its limit, where a call fails that adds nothing (`overflow_fail_beyond_a_limit_join_and_lift_it`).

No look can settle it. The event, the mappings, the entries and the limits are exactly those that a success and growth leave, after which zeros are right. Nothing records an earlier limit, and a look before the event is read can be overtaken.
Only [markers](bug-raw-advice-overtakes-fork.md#a-raw-fork) could.
