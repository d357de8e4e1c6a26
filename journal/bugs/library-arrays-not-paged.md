# The static arrays of a library from `dlopen` were not paged

Found by the review of 0.2.0.

**How it showed.** A node of 64 MiB held 320 MiB.

**Cause.** The agent looked for such arrays only at the start, and the loader maps them by its own system calls.

**Fix.** Each program's agent redirects the function that the loader calls for debuggers, as only lines had done. So it sees new libraries before their start-up code runs.
In a paged process the node adopts their arrays. In one that still fits, an untouched array is mapped again as a hook would have mapped it, and counted at once.
The node then needs no list, which `dlclose` would have made stale.

**Test.** `test_the_arrays_of_a_library_that_comes_later_are_paged` in `test_hooks.py` failed before. It loads and closes the library in both states.

**`dlopen` hung.** A tester saw that in a program whose own `dl_iterate_phdr` takes a lock that it also holds around `dlopen`. The first fix called that function by its symbol.
The agent now calls libc's. `test_the_agent_passes_by_a_programs_own_dl_iterate_phdr` shows it.

**Cost.** One more page of code is patched at each program's start.

| Option that lost | Why |
|---|---|
| A wrapper of `dlopen` | The loader goes by its caller's address for the search path, and start-up code can fill an array before the call returns. |
| Adopt them as a raw program's memory is | That comes up to 100 ms late. |

**What is left.** Arrays stay with the kernel after `dlmopen`, and if a debugger had its breakpoint in that function at the start. In a process that still fits,
so do those that come under its own seccomp filter, or that a resolver of symbols has used.

**KP21, open.** A library's raw mappings, what a raw `MADV_FREE` leaves, and arrays from `dlmopen` are never paged. No hook sees them. Expected to fail: `test_a_script[maps_its_heap_by_a_librarys_raw_call]`.
