# Functions that are named like the C library's (open for a library's own)

Found by its fixer, by reading, after a tester had seen the same with [`dl_iterate_phdr`](bug-library-arrays-not-paged.md) and [`truncate`](bug-opens-that-pass-a-lease.md).

**How it showed.** A program with a function `syscall` of its own had that called in place of `unshare`, `setns` and some writes of stdio. Its `memchr`, `memrchr` and `strpbrk` were called too, some on the agent's thread.

**Cause.** The loader bound the agent's references to the program's definitions.

**Fix.** The agent has its own copies of those string functions, looks `syscall` up in the C library, and binds its templates to itself. `test_the_agent_calls_none_of_them` failed before. There is no cost.
It still calls `fileno`, `fclose` and `getauxval` by name.

**Still open.** The agent's wrappers come before every library. If one that the program is linked with has a `close`, `open`, `write` or `clone` of another type than the C library's, its arguments or its result can be cut.
`test_a_librarys_own_close_gives_its_result` is expected to fail. Of the 2,693 shared libraries on a development machine, all that define such a name wrap or copy the C library's function. Neither of these was built.

| Way | What speaks against it |
|---|---|
| Step aside for a library that defines the name | Nothing tells it from one that wraps the C library's, as I/O profilers do, and the agent would miss their calls. |
| Redirect the C library's code instead | The agent would have to do what each of those functions does, cancellation included. |

**A wrong guess.** The hook of `dlopen` waits for the node under the loader's lock, which looked like a deadlock. But no hook takes that lock, `fork` resets it in the child, and `malloc` waits under it in the same way.
