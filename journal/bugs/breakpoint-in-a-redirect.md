# A breakpoint in `mmap` crashed the program

**How it showed.** A tester of real programs ran `pagelend run -- gdb PROGRAM`, with `break mmap` before `run`. The breakpoint never fired, and after any other stop the next `malloc` died of SIGILL.
So it was with each function that the agent redirects.

**Cause.** gdb sets the breakpoint when the C library is loaded, and remembers the old byte. The agent wrote its jump over it, and gdb later put the old byte back, into the jump.

**Fix.** A traced program looks for a breakpoint where its jumps would go. If it finds one, it leaves that code alone, runs unpaged and says so.
A breakpoint that is set at a function's first byte once the program has started works in a paged one.

**Test.** `test_a_breakpoint_in_libc_stops_the_program_and_lets_it_go_on` failed before. Only traced programs pay.
The case `breakpoint` of `test_a_heap_is_paged_under` is expected to fail.

| Option that lost | Why |
|---|---|
| Leave out only that one jump | The others rely on it: memory would be unmapped unseen by the hooks, or mapped and never paged. |
| Put the jump behind the first instruction | The agent would have to decode and undo whatever that is in each C library. |

**What is left, by reading.** A later breakpoint in the other 11 bytes of a jump would damage it. So would a kernel's probe (uprobe) on such a function, which runs the first instruction from the file.

**KH27, open.** A late breakpoint or a uprobe in a redirected C library function damages its jump. By reading. The jump takes 12 bytes. Expected to fail: `test_a_late_breakpoint_inside_mmap_harms_nothing`.
