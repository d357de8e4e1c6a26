# A program's own seccomp filter killed it inside `malloc`

Found by the review of 0.2.0.

## Cause

Hooks run on the program's threads, and so under its filter. While a process fits, the hook for `mmap` and `brk` opened
`/proc/thread-self/statm` to count its memory. A filter that only forbade opening files therefore killed it.

## Fix

Once a program installs a filter, the agent opens no file to count, and asks the node at each growth. That costs such a process a round trip
for each mapping, for as long as it fits. `test_own_filters.py` shows it, and failed before.

The agent's note of each opened file later brought `statx`, which a tester of that fix found. Under a program's own filter it now uses `fstat`, and pages no file
on FUSE. A filter that came through `exec` is not known as one, and still meets `statx`. `test_a_program_whose_filter_forbids_statx` has both, and its second case is expected to fail.

## Still open

Every hook calls `rt_sigprocmask`, most call `madvise`, mapping a file needs a socket, and a forked child attaches itself. A filter that lists
what it allows meets these. The second case of that test shows it, and is expected to fail.

The agent could add a rule that allows its own `syscall` instruction. That was not done, since any code in the process could jump there, and the
filter would then protect nothing.
