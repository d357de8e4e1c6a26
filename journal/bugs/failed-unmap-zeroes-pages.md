# A call that failed turned evicted pages to zeros

**The zeros are fixed.** An unmap that no hook has confirmed [leaves a mark](#marks), and a fault on one ends the job. What stays open is that such a job is ended (KE33).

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

**The second fix,** of 0.3.0. The node judged each such event, at a moment when no other is on its way, and served no fault until then (`FailedUnmaps`). It left out what moves had filled and what later events had emptied, and took the first sign that applied.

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
| Leave a marker in the entry of each evicted page, which a success would take away | That is exact, but see [what it takes](raw-advice-overtakes-fork.md#a-raw-fork). |

**That fix gave zeros at first,** as its tester found. A missing resident page was enough to show a success, even if only its untouched half lay in the range. It must now lie there whole, and since the kernel may also have taken
it after `MADV_FREE`, a second sign must agree. `overflow_and_fail_from_an_untouched_half` failed before.

**Tests.** Those of `test_failed_calls.py`. Each scenario with raw calls that must pass gave zeros or was ended without the fix.

**Cost.** One more call to the node for each `munmap` and `MAP_FIXED` of a paged process, which made them 35% and 53% slower ([figures](../measurements/earlier-figures/speed-before-0.6.0.md)). The event of a raw unmap is applied some 50 µs later,
and takes one more question to the kernel. If the range is watched again by then, the node reads `pagemap`, and for a range without a resident page `smaps` too.

## What the signs left open

This describes 0.3.0. All of it needs a range that is wholly evicted and lies just above other paged memory, and a program that has changed more before the node looks.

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
Only [markers](raw-advice-overtakes-fork.md#a-raw-fork) could.

## The unexplained zeros

The joined mappings gave zeros in 8 runs of 30 once the agent's thread was made slow. Our guess, that `/proc` had given no answer, was wrong. The signs had rightly said "unknown".
But a doubt counted as a success if the range had nothing stored, and a page that had never been stored counted as such although the agent had already moved it out.

The kind is: *the process does not have the page, and the tables do not say so yet.* Reading the agent for it found a second case. The event marks the orders at once, and the agent then does not put back
a page that the kernel is still using. If the unmap had failed, a write by that user was lost.

| Case | Now |
|---|---|
| A page under an order | It counts as stored. |
| A page that was not put back | The agent tries to free it a few more times, since most references are the kernel's own and pass. Then it marks the order, and the job is ended if the unmap turns out to have failed. Having the agent wait for the verdict would deadlock, since an earlier change can be waiting for the agent. |
| Over 4,096 events without a calm, after which every raw unmap counted as a success | It is judged as ever, and a doubt ends the job. |

`overflow_and_fail_during_an_eviction` holds the agent's `sendmsg` by a seccomp notification, so it meets that moment in every run.

## Ruling growth out

The last five signs are gone, with the looks at `smaps`, `pagemap` and the limits. Memory is watched after a success only if something has come there, so it is enough to know of all that comes.

| What comes | How the node knows |
|---|---|
| A move | Its event, as before |
| Growth by the C library's `mremap` | The hook says in shared memory that it is inside such a call, and then what it has added, until the node has answered. This is what ending the job had lacked, when it killed `dlclose` beside `realloc`. |
| Growth by a raw `mremap` | A filter refuses it. Where there is none, the range is watched and has stored pages, and so is the memory just below, the job is ended. |

So no byte depends on the filter. It only turns an ended job into one that goes on, and that let us choose freely who gets it. A filter is inherited by every descendant, and one without the agent cannot pass it.

| Option | Result |
|---|---|
| Every process, from its start | Every static child of every job's shell would copy at each `realloc`, which is quadratic for a buffer that grows by small steps, and its direct `mremap` would fail. |
| Before the second thread | The same for the children of Snakemake and Nextflow. |
| Before each process's first eviction | A driver has its job's oldest pages, so it is evicted first. And with threads it proves nothing: one may be past the filter already, and grow later. |
| Only callers at some addresses, or only mappings in a window | Generated code can be anywhere, and a child's random addresses would meet the window now and then. |
| No filter | It ends a program whose raw allocator unmaps and then grows, and ten scenarios that 0.3.0 passed. |
| **Before the first eviction, if the process has one thread and has had no child, or has a raw `mremap` in its own file** | Chosen. The node trusts it only once it has seen one thread, and no other process on that memory. |

Moves that do not grow are not refused, since events tell of them. A child without the agent's thread cannot tell of its hooks' growth. We first had the filter refuse that too, so that the node
could trust it there. But that failed the C library's `mremap` at a `ulimit`, as `test_lone_children.py` showed. So its hooks pass, and a doubt ends the job.

**The errno.** ENOMEM is what every caller expects, but for one. musl's `pthread_getattr_np` finds the end of the main stack by trying to grow one page after another, for as long as that gives ENOMEM. It would walk all 2^35 pages.
Any other errno would stop it at once, with a stack of one page. So that one shape of call passes at the addresses of stacks, and gets EAGAIN elsewhere. 32-bit calls pass too. The node does not count on the filter where those two reach.

**The password stayed in its register.** The filter knows the agent's calls by an argument that the kernel ignores. A raw call with fewer arguments, made just after a hook, could have carried it. The agent now wipes it.

**What it costs.** A process that had threads or children before its first eviction is now ended by a failed raw unmap where the signs had let it go on. We know of no program that goes on after such a failure.

## What a random program found

A tester's program made two to six random calls on 48 evicted halves (failing and succeeding `mmap`, `munmap`, moves, growth, discards and forks, raw and not), and compared every page with a model.
It read zeros with status 0 within 300 rounds, in every run that mixed failures with unmaps. The rule "still watched means failed" was right, but the node asked about the wrong ranges.

| Calls | Cause | Now | Scenario |
|---|---|---|---|
| A failure, an unmap of a part, a failure | Each later unmap's range was asked about as a whole. None was whole, so the first call passed for a success. | The range is cut at the ends of all later events, and one watched piece is enough. | `overflow_and_fail_around_an_unmap_of_a_part` |
| A failure, a move away, growth over the place | What was filled was left out whenever that happened, and with it the move that proved the failure. | Later moves are followed in their order. | `overflow_fail_move_away_and_grow_over_the_place` |
| A move, a failure on its target, an unmap of its first half | Every earlier move's target was left out. The check for late unmaps, which should then have ended the job, looks only at the first half. | Only what a move has overtaken is left out. The rest is no proof of a failure, so the job is ended. | `overflow_move_and_fail_on_the_target` |

Of 40 short runs with failures, unmaps, moves and growth, 28 gave zeros, 3 were ended and 9 passed. Now none gives zeros, 3 are ended and 37 pass. Nor did 729 restarts of the daemon during such runs change a byte.
A wrong guess was that the main stack could grow back over a raw unmap. It is never paged.

**Scripts get no filter against growth.** A Python script that overflowed and only then started a static program passed the filter on. That child's `realloc` of a block, a page at a time, took over 40 s where a plain run takes
0.1 s (musl, 16 MiB) or 0.4 s (glibc, 64 MiB). The filter spares a job only a rare end, and scripts start programs all the time, so interpreters are now known by name and go without. A compiled program that does the same still passes it on.

| Not chosen | Why |
|---|---|
| Only if the node's search finds raw calls in the code | It would be exact, but the first eviction and each later `dlopen` would have to wait for that search. |
| Not if the program imports `execve` or the like | R and Ruby have that in a library, and many programs that never start one import it. |

A program that has the agent but is not paged, as one with a sanitizer, was also refused the C library's fork advice under its parent's filter. It now passes that one too.

## A hole that another call has made

Of 10,000 new seeds of the paging simulator, one gave a child zeros (4003400). A raw `munmap` had failed, and before its event was read, another thread's unmap took the range's last page without any event.
We had taken one unexplained hole for proof of a success. Now an end of the range that is still watched, and cannot have come since, proves the failure, as it always did for a range of one page.
That costs up to two more probes for a raw unmap of memory that has bytes elsewhere.

Looking at every page would cost a call for each. So unreported unmaps of both ends in that moment still deceive the node, and so does one where raw growth could explain the other end. Each takes two failures of the kernel on one range at once.

**KW17, partly fixed.** A failed raw unmap gave zeros if unreported unmaps took both ends of its range. It was seen only in the simulator.
Probing every page lost: each probe [takes 6 µs](../decisions/stalls.md), so a raw unmap of an evicted gigabyte would hold the loop for 1.5 s.
But `UFFDIO_WRITEPROTECT` passes over holes, so one call tells whether anything watched is left. It does not tell what, so the job is ended. That costs one more call for a raw unmap of evicted memory.
The call stops at a mapping that is not watched. So zeros are still possible if a third thread has also mapped something into one of the holes by then.
The simulator's stalls have changed what seed 4003400 does, so `AnUnmapHasFailedIfOneEndIsStillWatched` tests one end, and then both, on the real kernel.

**KE33, open.** A failed raw unmap of evicted memory ends an interpreter, or a process that had threads or children. Without the filter it looks like growth. Expected to fail: `test_a_program[overflow_fail_join_and_lift_the_limit_without_the_filter]`.

## Marks

KW17 was not only the simulator's. With the daemon stopped, one thread fails to unmap an evicted megabyte at a seal, and another puts `shmat` segments over its first and last page, of which the kernel tells nobody.
0.5.0 then gave zeros with status 0, in every run of `test_a_failure_that_loses_both_ends_leaves_no_zeros`.

Each earlier fix added a look, and each look left a narrower race. Now no byte rests on the verdict "it has succeeded". The node lets the stored pages go, but remembers their chunks' addresses.
Memory that is watched and has no area used to get zeros, as raw growth must. On a mark it ends the job. A mark goes when the node hears of a new mapping, a hook's growth, a move or a discard there.
It follows moves and forks, and the next daemon inherits it. The look by `UFFDIO_WRITEPROTECT` is gone.

**Cost.** A correct program is ended if it unmaps evicted memory by a raw call, grows a mapping over the same addresses by a raw `mremap`, and has no filter against that growth.
Keeping the stored pages under the mark would not help: the fault cannot tell growth from survival, and they need different bytes.
