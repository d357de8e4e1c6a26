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

## Still open

Every hook calls `rt_sigprocmask`, most call `madvise`, mapping a file needs a socket, and a forked child attaches itself. A filter that lists
what it allows meets these. The second case of `test_a_program_overflows_its_node_under_a_filter_against` shows it, and is expected to fail.

The agent could add a rule that allows its own `syscall` instruction. That was not done, since any code in the process could jump there, and the
filter would then protect nothing.

A later filter cannot allow what an earlier one forbids, so the agent has no other way than to change the program's. Nor can hooks do without those calls: a signal handler would run under their locks, and each call to the node begins with `madvise`.
