# Fork advice by a raw call overtook a fork (open for raw forks)

**How it showed.** Its fixer found by reading that one thread can fork while another gives `MADV_DONTFORK` or `MADV_WIPEONFORK` by its own `syscall`
instruction. The child then read zeros in evicted pages that it had inherited, or its parent's bytes in memory that was wiped, with no message.

**Cause.** That of [the case with the C library's calls](bug-advice-overtakes-fork.md), but no hook can wait here.

**Fix.** The child of a fork that the C library has announced keeps all of its tables until its agent attaches, which is its first act. The node then reads the
child's own `smaps`, and only then lets the program go on. A record keeps that state through a restart. If the child touches wiped memory sooner, or
changes its mappings, the parent's advice decides as before.

**Tests.** `test_raw_advice_does_not_overtake_a_fork`, which failed before, and the scenario `child_uses_wiped_memory_before_its_agent`.

**That fix gave wrong bytes at first,** as a tester found: in 12 of 5,622 forks, the child read its parent's bytes in wiped memory. While the tables still had that
memory, the node loaded pages by itself, to complete one whose eviction the fork had met, or to read ahead. Until the advice is decided it now loads only what a fault asks for.
`forks_while_wiped_memory_is_evicted` failed 16 times of 16 without that. A walk towards wiped memory did not show the second way in.
By reading, a fault beside a wiped half could load that half too, so it now has the advice decided first. Three tries at a test did not bring that about.

**Cost.** Each fork of a paged process reads `smaps` twice, and the child waits for the second.

**Still open.** Advice from another thread can overtake a *raw* fork. That child has no agent, and can give advice of its own before anybody knows its pid.
`test_advice_does_not_overtake_a_raw_fork` shows it, and is expected to fail.

| Not built | What speaks against it |
|---|---|
| Read the parent's `smaps` before the fork too, and end the job where the two differ | Advice that is given and undone in between is missed. |
| Ask the child's userfaultfd | It shows whether a mapping is there, but not whether it was wiped. |
| Refuse raw advice by the seccomp filter | That fails correct programs, and the filter exists only from Linux 6.13. |
