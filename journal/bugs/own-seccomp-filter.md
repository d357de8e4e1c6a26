# A program's own seccomp filter killed it inside `malloc`

Found by the review of 0.2.0.

## Cause

Hooks run on the program's threads, and so under its filter. While a process fits, the hook for `mmap` and `brk` opened
`/proc/thread-self/statm` to count its memory. A filter that only forbade opening files therefore killed it.

## Fix

Once a program installs a filter, the agent opens no file to count, and asks the node at each growth. That costs such a process a round trip
for each mapping, for as long as it fits. `test_own_filters.py` shows it, and failed before.

The agent's note of each opened file later brought `statx`, which a tester of that fix found. Leaving it out under a program's own filter was not enough, since
nothing tells of a filter that came through `exec`. The agent now calls `newfstatat`, as the loader does. `test_a_program_whose_filter_forbids_statx` has both cases, and its second failed before.
Under a program's own filter it uses only `fstat`, and pages no file on FUSE.

## A filter that fails `madvise`

Each call to the node begins by emptying the doorbell. Where that failed, the call never arrived. [A fix](raw-mlockall-gives-zeros.md) made that an error, and so ended programs that had run rightly on stale answers.
We had thought that no other call empties a page and leaves it watched. `mremap` with `MREMAP_DONTUNMAP` does. Its fixer found the last three rows by reading.

| What counted on the advice | Now |
|---|---|
| The doorbell | Its page is moved over the one below, and the node ignores those events. |
| The freed end of the break. **It came back with its old bytes,** which `calloc` takes for zeros. | It is unmapped. |
| The memory that is shared with the node, which a child inherited | The child maps its own in that place. |
| The agent's state, which a child must find wiped, in a program that starts under the filter | That program runs outside the limit, and standard error says so. |

`test_a_program_whose_filter_fails_madvise_goes_on` and five cases of `test_own_filters.py` failed before. It costs each program one `madvise` as it starts.

## `realloc` after a raw `mlock`

`mremap` fills what it adds to such a mapping, while the hook keeps evictions out. So the hook first asks by `msync` whether the mapping is locked. It did not dare that under a filter, and there `realloc` hung.
It now does so if the node sees that the process has locked anything. The case `locks` of `test_a_paged_program_changes_its_memory_under_a_filter` hung before, and `grows` shows that other memory needs no `msync`.
It costs a paged process under a filter one call to the node for each growth.

That fix at first gave `MADV_COLD`, which locked memory refuses. Its tester had a filter that allows only `MADV_DONTNEED`, and that killed the program. The case `lists` failed then.

A filter that kills for `msync` still ends a program in `mremap`, as it did not in 0.2.0, in two cases that were run: the process has locked other memory, or the filter came through `exec`.
Any other question could be forbidden as well, and the node could tell of one mapping's lock only by reading all of `smaps` at each growth.

A move to a fixed address was a third case of KE27, since `msync` looked for holes. Under a filter, `mremap` itself now finds those. The case `places` of the same test failed before.

## Helpers that were there first

The agent starts no helper under a program's filter, but dismissed earlier ones under it, a second after their last batch. A filter for all threads against `exit` or `tgkill`,
which a program with one thread never calls, then killed it. The hook now waits until the helpers have gone. Keeping them for good would have left them their old rights after `setuid`.
`test_the_crew[goes_before_a_filter]` failed before.

## Still open

The agent's thread evicts by advice. If it has a filter that fails `madvise`, as in a forked child, no page leaves, and the job is ended with a message about locked memory.
`test_a_child_is_paged_under_a_filter_that_fails_madvise` is expected to fail. Migration, which serves where the machine has swap, could evict instead. That was not built.
A program that starts under such a filter is not paged at all, so the case `filter` of `test_a_heap_is_paged_under` is expected to fail too.

Every hook calls `rt_sigprocmask`, most call `madvise`, mapping a file needs a socket, and a forked child attaches itself. A filter that lists
what it allows meets these. The second case of `test_a_program_overflows_its_node_under_a_filter_against` shows it, and is expected to fail.

The agent could add a rule that allows its own `syscall` instruction. That was not done, since any code in the process could jump there, and the
filter would then protect nothing.

A later filter cannot allow what an earlier one forbids, so the agent has no other way than to change the program's. Nor can hooks do without those calls: a signal handler would run under their locks, and each call to the node begins with `madvise`.

**KE27, open.** A program's own seccomp filter kills it for the agent's calls, or for `msync` in `realloc`. Hooks run under the filter. The `msync` case is new since 0.2.0. Expected to fail: `test_a_program_overflows_its_node_under_a_filter_against`.

**KE28, open.** Under a filter that fails `madvise`, a forked child cannot evict. The message blames locked memory. Evicting by migration was not built. Expected to fail: `test_a_child_is_paged_under_a_filter_that_fails_madvise`.
