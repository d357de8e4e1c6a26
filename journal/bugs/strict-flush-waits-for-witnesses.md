# Strict flush waits for witnesses

Found by reading the manual and journal of 0.4.0 against its promises.

**KH10, open.** With too few witnesses, a strict volume's flushes wait without limit, and so do [its reads](clone-of-a-strict-volume.md). Expected to fail: `test_a_strict_volume_answers_a_flush_without_its_witnesses`.
Success would [break its promise](../decisions/strict-volumes.md). An error was rejected: it aborts the journal of a file system on the volume, which today outlasts the cut.

**Fixed for commands.** `accept-loss` and `replace-witnesses` waited without limit too, if witnesses fell silent during their commit. They now fail after 10 s, and say that they may yet take effect.
`test_a_command_ends_though_its_commit_waits` shows it.
