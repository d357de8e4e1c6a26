# A mount got the right to run a program wrong

**How it showed.** Found by the tester of indexes, as `indexes/mount-gets-execute-rights-wrong`. Anybody could run root's program of mode 744, and no user one of mode 711.

**Cause.** The kernel accepts anybody's execute bit, and the mount opened a program for reading as its caller.

**Fix.** For an open by `exec`, and for `access`, the source judges the caller's right to run it. The mount then reads it with `CAP_DAC_READ_SEARCH`. Before Linux 5.8 the mode decides.

**Test.** `test_a_user_runs_what_they_can_run_in_the_source`.

**What is left.** A file server may still refuse to read a program of mode 711 for that user. The kernel lets the user trace such a program of a mount.
