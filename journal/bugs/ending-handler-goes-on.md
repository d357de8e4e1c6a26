# Ending handler goes on

Found by reading the manual and journal of 0.4.0 against its promises.

**KW22, fixed.** An `ends_on` handler that went on with the work computed wrong values.

**Cause.** A stub keeps four registers in its thread's storage, and a handler that entered a stub overwrote them. A handler could also run on a stub's stack of 20 KB, below which lies another thread's.

**Fix.** As lines begin, the agent puts a handler of its own in front of each that `ends_on` names (`src/agent/lines/handlers.cc`). That saves the four registers and calls the program's handler on the program's stack. `sigaction` still shows the program's.
Lines do not begin while a `sigaction` is under way, and that call waits for lines that are beginning.

| Way that lost | Why |
|---|---|
| Keep the registers on the program's stack | That was [the earlier bug](stubs-on-the-programs-stack.md). |
| A stack of such places for each thread | Choosing the place takes a free register, which is what is being saved. |

**Tests.** In `test_an_entry_allows_just_the_handlers_that_it_names`, `goes_on_after_its_last_signal` failed before, as did the two cases that tidy up, which check the handler's stack.

**Cost.** Where glibc does not export `__libc_sigaction`, the agent cannot hide its handler, and `ends_on` gives no lines. Such a handler still cannot unwind a stub. One that jumps out may leave one of the 256 stacks taken.
`test_an_entry_allows_a_handler_whatever_libc_exports` hides that symbol in a copy of libc, and is expected to fail.
