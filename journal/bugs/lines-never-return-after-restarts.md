# Lines never return after restarts

**Fixed.** Found by the tester of genomics programs. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** After about ten restarts of its daemon, a minimap2 job gets no lines for the rest of its life, and bwa next to none.

Its results stay right, but every miss takes a whole page from then on. On a quick network that cost bwa about a seventh of its speed, and minimap2 nothing.

Lines start afresh under the next daemon, and the job is slower only for a moment (docs/restarts.md). In the control the daemon is restarted once.

**Cause,** from reading the code of 0.4.0: each daemon has the agent map new stubs, 30 to 50 for these programs, since `Patcher::sites_` is not inherited. The old ones are never unmapped, and the agent has room for 512 (src/agent/lines/line_memory.cc:22). A short instruction's few places run out sooner.

**Fix.** Before a new daemon's first stub, the agent unmaps those of the daemons before the last, if it sees every thread outside them within 100 ms. The last daemon's stubs go only after two seconds or more, while the process has no lines: for a thread that can run, only its processor time suggests that it has left, and a mistake would crash a plain job.

**The first fix** lacked that second step, and the reproducer still failed in one run of two. By reading, a daemon that finds a short load's places taken asks the agent for nothing.

**Cost.** The process evicts nothing during that look, which is mostly needed once or twice for each restart.

**Test.** `test_the_stubs_of_earlier_daemons_do_not_pile_up` failed before. The reproducer is `lines-never-return-after-restarts`.
