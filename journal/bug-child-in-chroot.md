# Children die in a root without `/proc` (open)

Found by the review of 0.2.0.

**How it shows.** After `chroot` into an empty folder, every forked child of an attached process exits with status 125 and a message.

**Cause.** The child connects to its node by a path, which in a new root leads through `/proc/thread-self/fd`.

**Why it is open.** `connect` needs a path, and each way round that was worked out has a worse fault. None was built.

| Way | What speaks against it |
|---|---|
| A descriptor of the run directory, or a thread that keeps the old root | It is a way out of the new one. |
| A connection from before the `chroot`, on which a child passes a new socket to the node | A program that then gives up root would keep a connection that counts as root's. The node takes a process's pid from its socket, and that could be anybody's. |
| A second, abstract address | Anybody can take that name while no daemon has it, and in a user namespace the agent cannot tell who has. |
| A private mount of `/proc` | Only root can make one, before it has given up its rights. |
| Let the child run without an agent, as that of a raw `fork` does | It could not evict, and its whole job would be ended where now only the child is. |

**Test.** `test_a_child_runs_in_a_root_without_proc` in `test_hooks.py`, expected to fail.
