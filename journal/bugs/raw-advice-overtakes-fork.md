# Fork advice by a raw call overtook a fork

**How it showed.** Its fixer found by reading that one thread can fork while another gives `MADV_DONTFORK` or `MADV_WIPEONFORK` by its own `syscall`
instruction. The child then read zeros in evicted pages that it had inherited, or its parent's bytes in memory that was wiped, with no message.

**Cause.** That of [the case with the C library's calls](advice-overtakes-fork.md), but no hook can wait here.

**The first fix,** which [the filter](#refusing-it) has replaced. The child of a fork that the C library has announced keeps all of its tables until its agent attaches, which is its first act. The node then reads the
child's own `smaps`, and only then lets the program go on. A record keeps that state through a restart. If the child touches wiped memory sooner, or
changes its mappings, the parent's advice decides as before.

**Tests.** `test_raw_advice_does_not_overtake_a_fork`, which failed before, and the scenario `child_uses_wiped_memory_before_its_agent`.

**That fix gave wrong bytes at first,** as a tester found: in 12 of 5,622 forks, the child read its parent's bytes in wiped memory. While the tables still had that
memory, the node loaded pages by itself, to complete one whose eviction the fork had met, or to read ahead. Until the advice is decided it now loads only what a fault asks for.
`forks_while_wiped_memory_is_evicted` failed 16 times of 16 without that. A walk towards wiped memory did not show the second way in.
By reading, a fault beside a wiped half could load that half too, so it now has the advice decided first. Three tries at a test did not bring that about.

**Cost.** Each fork of a paged process reads `smaps` twice, and the child waits for the second.

## A raw fork

That child has no agent, and runs before anybody knows its pid. So the C library's advice could overtake such a fork too.

**Fix.** The hook calls the node before and after it gives the advice, and the node answers only when it has read the mappings for every fork that is under way. A fork that
copies in between may have either advice, as long as its resident and evicted pages agree. For that the node asks the child's userfaultfd, before the child runs:
whether a mapping is there, and, where the advice to wipe differs from the tables', whether a resident page has come along.

**Test.** `test_advice_does_not_overtake_a_raw_fork`, which fails without the first call, and without the questions.

**Cost.** Such a `madvise` of a paged process takes a second round trip.

**Left open in 0.3.0.** A *raw* `MADV_WIPEONFORK` or `MADV_KEEPONFORK` can overtake another thread's *raw* fork, if the range is wholly evicted or the advice is undone at once.
`test_raw_advice_does_not_overtake_a_raw_fork` showed it.

The node cannot tell. An evicted page and a wiped one are the same empty entry, so only the flag of the child's mapping differs. Only `smaps` shows that, and the child gets its pid
after the last point at which the node can hold it. By then it can have changed the flag by a raw call of its own.

**Why no mere look can be exact.** Take one run in which the range is wiped at the copy, and the parent and the child then both undo the advice, and another in which neither ever gives it. No event, mapping or entry
differs between them by the time that the node can look, yet one child must read zeros and the other its parent's bytes.

**A probe was built into the pager, and not kept.** A wiped mapping reaches the child without the kernel's `anon_vma`, and a copied one with its parent's. Before the child ran, the node cut one page off each mapping by `UFFDIO_UNREGISTER`, had a
failing `UFFDIO_COPY` give each part an `anon_vma` if it lacked one, and registered the page again. The parts join only if the mapping had been copied. On Linux 7.3 the test then passed 5 runs of 5. But the harm moved to programs that have no race:

- A wiped mapping stays cut in the child. A correct program's raw `mremap` of it failed with EFAULT.
- By reading, a daemon that dies between the two calls leaves a page unwatched, which then reads as zeros. And a mapping that has stored pages but has never had a resident one would pass for wiped.
- A mapping of one page cannot be cut, so the bug would have stayed open for the advice's commonest use.

**Markers were tried,** in a program of their own on Linux 7.3. With `UFFD_FEATURE_WP_UNPOPULATED`, protecting an empty entry leaves a marker. A fork copies it, wiping does not, and `UFFDIO_ZEROPAGE` on the
child's userfaultfd tells which by EEXIST. So that would work, and would settle [a failed unmap](failed-unmap-zeroes-pages.md) too. It was not built into the pager, since it changes every eviction of every job:

- Marking took up to as long again as the move, on a crowded machine.
- Moving a page back onto a marker gave EEXIST, and moving a marked half gave EFAULT where the agent expects ENOENT.
- `pagemap` shows a marker as a swapped page, which the agent, the adopter and the check after a restart all take for content.
- A fork can still come between the move and the marking, and a running job's userfaultfd cannot get the feature.

| Not built | What speaks against it |
|---|---|
| Read the child's `smaps` at its first fault | Where that differs from the parent's, either may have changed. Correct jobs that have no race would have to be ended. |
| Stop all threads for the hook's advice | That [cuts calls short](holds-of-threads.md), in programs that never fork. |
| Refuse raw advice by the seccomp filter | That fails correct programs, and the filter exists only from Linux 6.13. |

## Refusing it

That last option is now built, since a refused call is better than a wrong byte. The four kinds of advice give EINVAL by `madvise`, its 32-bit and x32 forms and `process_madvise`, unless the agent makes the call.
Libraries that use `MADV_WIPEONFORK` expect that of kernels before 4.14. The hook's advice changes at most once while a fork is held, and the questions to the child's userfaultfd settle that.

| Choice | Why |
|---|---|
| `MADV_DONTFORK` and `MADV_DOFORK` too | The child's userfaultfd shows whether a mapping is there, but only for a page at a time. Two raw calls on either side of the copy could make one mapping of a part that the child has and a part that it lacks. |
| A filter of its own, when the process is attached | That is before its second thread, so no call is past it. A shell is seldom attached and waits for its first eviction, so the static programs of a script are refused nothing. Earlier advice stays as it is, and `smaps` shows it. |
| The filter against rings on every kernel | `IORING_OP_MADVISE` gives this advice too. So `no_new_privs` and the rules for rings now start at Linux 6.8. |
| Each filter answers a probe | A program installs none that it has inherited. Before, each `exec` added one. |

It deleted the state in which a child's advice is undecided, its record, and the child's own `smaps`, so a fork of a paged process reads that file once.
The doubts of `ForkOrder` stay. They are about raw unmaps, discards and moves that overtake a fork, which no filter can refuse.
