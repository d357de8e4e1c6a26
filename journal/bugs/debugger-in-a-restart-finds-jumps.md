# A debugger that attaches during a restart finds the jumps (open)

`debugger-in-a-restart-finds-jumps` was suspected by the tester of genomics programs, and shown by the tester of jobs and connectors.

**How it shows.** A job has lines. Its daemon is killed, `gdb -p` attaches, and the next daemon takes the job over. `gdb` shows a `jmp` in place of the load for as long as it holds the process (6 runs of 6).
The manual promises the original code within about 50 ms. No harm followed from breakpoints on the jump (10 runs).

**Cause.** By reading, only the agent lists an earlier daemon's patches. It removes them when it hears of the take-over, and the debugger has stopped it.

**Test.** `test_it_finds_the_original_code` in `test_debugged_restarts.py`. Without the restart it passes.
