# Ending handler goes on

Found by reading the manual and journal of 0.4.0 against its promises.

**KW22, open.** An `ends_on` handler that goes on with the work computes wrong values. Rolling the thread out of its stub was not built. Expected to fail: `test_an_entry_allows_just_the_handlers_that_it_names[goes_on_after_its_last_signal]`. An earlier attempt showed no wrong value. It takes a load across which one of the saved registers is in use.

**Ways that were weighed,** by reading. None was built. A stub keeps four registers in its thread's storage, and a handler that enters a stub overwrites them.

| Way | Why not |
|---|---|
| Keep them on the program's stack | That was [the earlier bug](bug-stubs-on-the-programs-stack.md). |
| A stack of such places for each thread | Choosing the place takes a free register, which is what is being saved. |
| A handler of the agent's saves them around the program's | The agent learns of `ends_on` only when lines begin. It would have to wrap every handler of every program, or replace one while the program may be reading or setting it. |
