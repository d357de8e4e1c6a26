# Functions that are named like the C library's

Found by its fixer, by reading, after a tester had seen the same with [`dl_iterate_phdr`](library-arrays-not-paged.md) and [`truncate`](opens-that-pass-a-lease.md).

**How it showed.** A program with a function `syscall` of its own had that called in place of `unshare`, `setns` and some writes of stdio. Its `memchr`, `memrchr` and `strpbrk` were called too, some on the agent's thread.

**Cause.** The loader bound the agent's references to the program's definitions.

**Fix.** The agent has its own copies of those string functions, looks `syscall` up in the C library, and binds its templates to itself. `test_the_agent_calls_none_of_them` failed before. There is no cost.
It still calls `getauxval` by name.

## A library's own

**How it showed.** A linked library's `long close(long)` had its result cut to 32 bits. Its `open` or `clone` lost arguments. Its variable `signal` was bound to the agent's code, which gave wrong numbers or a crash.

**Cause.** The agent's wrappers come before every library, and assume the C library's types. Nothing tells a library's own function from one that wraps the C library's, as those of I/O profilers do.

**Fix.** Nothing needs to tell them apart. If a linked library defines one of the agent's names, the hook moves behind it at start-up (`agent/namesakes.h`). The agent hides its own symbol, binds again what the loader has bound to that,
and makes the C library's symbol lead to the hook. So the program gets the library's definition, and a wrapper that looks the next one up gets the hook. Preloaded libraries stay behind the hook.
Six plain words, such as `close`, also have the C library's version, so they no longer take the calls of a library that gives its symbols a version of its own.

**Tests.** Those of `test_own_names.py`, with glibc 2.17, 2.28 and musl too. All failed before, but for `test_the_agent_sees_the_calls_that_a_linked_library_passes_on`, which guards what a mere stepping aside would break.

A tester of this fix found two faults of it, and each has a test there that failed before. A preloaded wrapper that asked `dlvsym` for the C library's version got the hook, and recursed: the hook now drops its version beside one.
And a linked tracer hung on its own mutex, since the hook of `fopen` now ran inside its wrapper and called `fileno` by name.

**Cost.** Each program's start looks up some ninety names in each library that comes before the C library. One that has such a name also walks all relocations once for it.

| Way that lost | Why |
|---|---|
| Only step aside for such a library | The agent would miss the calls that a wrapper passes on. |
| Pass on all registers | The hooks would still read a path or a buffer from arguments that are none. |
| Redirect the C library's code instead | The agent would have to do what each of those functions does, cancellation included. |

**Its limits.** A linked wrapper that makes the system call itself, or calls an alias such as `__close`, now passes no hook, like a raw call.
Not covered are a thread-local variable of such a name, and a definition with a version of its own of another name than those six. Among the shared libraries of a development machine, the only one was libbsd's `closefrom`, which has the C library's type.
The loader still warns of another size if a program copies a small variable of such a name.

**A wrong guess.** The hook of `dlopen` waits for the node under the loader's lock, which looked like a deadlock. But no hook takes that lock, `fork` resets it in the child, and `malloc` waits under it in the same way.
