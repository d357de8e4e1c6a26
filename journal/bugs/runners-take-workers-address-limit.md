# Runners take workers address limit

**Fixed.** Found by the tester of scouts and lines. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** After a parent has limited its worker's addresses by prlimit, the worker's runners make every malloc fail.

What happens: with default options, a worker of under 300 MB probes a table. Its parent, in the same job, gives it an RLIMIT_AS of 2 GB. Each runner holds over 4 GiB of the worker's addresses, so a malloc of 1 MB fails, also a second later.

What should: it succeeds. A process with any `ulimit -v` gets no scouts (docs/run-ahead.md). The control has `--scouts off`.

**Cause,** from reading the code of 0.4.0: the limit is looked at only when a runner starts (src/agent/scouts/scouts.cc, may_have_runner), and on_prlimit (src/agent/lines/line_hooks.cc) ends the caller's runners, whichever process the call is for.

**Fix.** If `mmap` or a moving `mremap` gives ENOMEM while there are runners, the hook ends them and tries again. The agent's thread also ends them when it finds a limit, within a second, which serves `brk` and the stack.

**Cost.** One more system call for each of its messages while there are runners.

**Test.** `test_the_program_acts_as_without_it[outside-limit]` failed before. The reproducer is `runners-take-workers-address-limit`.
