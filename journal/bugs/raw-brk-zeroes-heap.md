# After a raw `brk`, the C library's next one zeroed the heap (open: such a heap is not paged)

**How it showed.** A tester of real programs had an MPI program lose nearly all of 8 MB that it had got from `malloc`, with nothing evicted. UCX 1.13, which Debian's MPI libraries load, replaces `sbrk` by a raw `brk`.
The program's one call of `brk` then mapped zeros over the live heap. The same code is in 0.2.0.

**Cause.** The hook asked the kernel for the break once, and trusted its own record from then on.

**Fix.** It asks at each call. The C library's `brk` still keeps the kernel's break up to 1 MiB ahead, and a raw call can move it to just that place. So the program's break is then taken from the C library's own record,
which such a library must keep, or else `sbrk` would go wrong in a plain run too. A call through `syscall` does not keep that record, and sets the kernel's break exactly.

**Test.** The scenario `library_moves_the_break`, which failed before, and the tester's MPI program.

**Cost.** One more system call for each `brk`. A call through `syscall` no longer moves in steps of 1 MiB, and a tester found it 6 to 9 times slower.
On a crowded machine, growing so by 4 KiB took 8 to 13 µs against 1.2 to 1.4 µs in 0.2.0, and in a paged process 55 to 146 µs against 2 µs (three runs each).

**What lost.** Always setting the break exactly was built, and passed with less code. But each growth then starts a new chunk of the node's tables. By their sizes, that doubles them for a heap of `malloc`'s,
and takes forty times as much for one that grows by 4 KiB.

## Still open

No hook sees that growth, so it waits for no room and is never paged. Before the fix for UCX below, under cgroup v1 the same tester had an MPICH program killed by the kernel, which read a mapped index of 320 MiB in 256 MiB and then got 80 MB from `malloc` in small blocks.
With `UCX_MEM_EVENTS=no` it passed, and UCX 1.22, which calls the C library's `syscall`, was paged. `test_a_heap_that_a_raw_call_has_grown_is_paged` is expected to fail.

Treating a process with UCX like a program whose own file makes raw calls was built. The node then looks for new mappings about every 10 ms, and the program was still killed, in 3 runs of 3.
Setting that variable for the user was not built: it would take UCX's cache of registrations from every job, on networks that we could not try.

[A lifted limit](neighbour-gets-job-killed.md) treats such growth like a neighbour's, so by the code the kernel now kills only if the small blocks alone pass the limit. That was not run with UCX.

**KE2, fixed for UCX.** All of its growth goes through one exported function, `ucm_brk_syscall`. The agent now redirects that to its hook as the library is loaded, as it does the C library's functions.
With Debian's UCX 1.13.1, a program that got 80 MB in small blocks had 79 MB resident on a node of 16 MiB, and now has 18. `test_one_that_ucx_has_grown_so_is_paged` uses a stand-in for the library.
Each growth costs what one through `syscall` does. A raw `brk` in any other library stays open, and we know of none.
