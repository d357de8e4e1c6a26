# Fork advice by a raw call can overtake a fork (open)

**How it shows.** One thread forks while another gives `MADV_DONTFORK` or `MADV_WIPEONFORK` by its own `syscall` instruction. The child
then reads zeros in evicted pages that it has inherited, with no message. Advice from the C library beside a raw fork can do the same.

**Cause.** That of [the case with the C library's calls](bug-advice-overtakes-fork.md), but no hook can wait here.

**What was considered, and not built.**

| Way | What speaks against it |
|---|---|
| Read the parent's `smaps` before the fork too, and end the job where the two differ | Advice that is given and undone in between is missed. |
| Ask the child's userfaultfd | It shows whether a mapping is there, but not whether it was wiped. |
| Refuse raw advice by the seccomp filter | That fails correct programs, and the filter exists only from Linux 6.13. |
| Read the child's own `smaps` when its agent attaches | This looks sound for the C library's forks, and is the fix to try. The node must then know which forks are those, and keep the undecided areas through a restart. |

**Test.** `test_raw_advice_does_not_overtake_a_fork` in `test_hooks.py`, expected to fail.
