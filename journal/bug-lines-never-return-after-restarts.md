# Lines never return after restarts

**Open.** Found by the tester of genomics programs. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** After about ten restarts of its daemon, a minimap2 job gets no lines for the rest of its life, and bwa next to none.

Its results stay right, but every miss takes a whole page from then on. On a quick network that cost bwa about a seventh of its speed, and minimap2 nothing.

Lines start afresh under the next daemon, and the job is slower only for a moment (docs/restarts.md). In the control the daemon is restarted once.

**Cause,** from reading the code of 0.4.0: each daemon has the agent map new stubs, 30 to 50 for these programs, since `Patcher::sites_` is not inherited. The old ones are never unmapped, and the agent has room for 512 (src/agent/lines/line_memory.cc:22). A short instruction's few places run out sooner.

**A possible fix,** not yet tried: let the agent unmap the stubs after a take-over, once `wait_until_stubs_are_left` has passed, or keep the sites in a record.

**Test.** `tests/bugs/genomics/lines-never-return-after-restarts.py` is expected to fail.
