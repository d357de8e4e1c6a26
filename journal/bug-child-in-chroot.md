# Children die in a root without `/proc` (open)

Found by the review of 0.2.0.

**How it shows.** After `chroot` into an empty folder, every forked child of an attached process exits with status 125 and a message.

**Cause.** The child connects to its node by a path, which in a new root leads through `/proc/thread-self/fd`.

**Why it is open.** No fix was tried. A descriptor of the run directory would do, but would also be a way out of the root. The parent would
have to connect for its child before the fork, and again whenever a daemon has died meanwhile.

**Test.** `test_a_child_runs_in_a_root_without_proc` in `test_hooks.py`, expected to fail.
