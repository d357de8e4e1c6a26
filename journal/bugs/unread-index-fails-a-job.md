# A change to a named file fails a job that has not read it

**Open.** It gives no wrong answer. Found by reading.

A job that has run a static or Go program, or another whose reads the agent cannot see, gets status 125 if any file that `--index` names has changed, even by `touch` or by the job itself.
So does one that names over 10,000 files.

**Cause.** [Nothing shows which files such a process has read](../decisions/run-checks-named-files.md), or when.

**What to do.** Name only the files that the job reads, or use a mount.

**Test.** `test_a_named_library_is_checked` shows it for `touch`.
