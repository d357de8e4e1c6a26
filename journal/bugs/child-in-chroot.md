# Children died in a root without `/proc` (open for those that must evict)

Found by the review of 0.2.0.

**How it showed.** After `chroot` into an empty folder, every forked child of an attached process exited with status 125 and a message. So did one with a `ulimit -n` below 5,
[beyond its `ulimit -v`](fork-over-address-limit.md) or [at its `ulimit -u`](process-limit.md).

**Cause.** The child connects to its node by a path, which in a new root leads through `/proc/thread-self/fd`.

**Fix.** The child looks for these obstacles before it claims its place at the node. If it meets one, it runs without the agent's thread, as the child of a raw `fork` does.
That is enough for one that starts a program, does little, or whose parent fits. It still exits where io_uring is off, since nothing would keep its userfaultfd open after the daemon's death.

**That fix hung a node.** Its fixer let 20 such children each touch a sixteenth of the node. Each was within its bound, and together they left nothing to evict. Children of a raw `fork` have the same bound.
Their job is now ended once the node has found no room for 8 s. A bound on their sum alone was not built: it would end jobs that run today.

**It also gave wrong bytes.** A tester of that fix had such a child grow a mapping in place, into a range that its parent had kept by `MADV_DONTFORK`, and it read the parent's bytes there.
The node leaves that advice undecided until the child's agent comes, and growth in place has no event. A fault in or beside such a range now decides it.
The same tester saw a child die under its own seccomp filter as it asked for its limit of descriptors. It no longer asks there.

It also found two smaller things.

| How it showed | Fix |
|---|---|
| A child whose standard error was redirected took 300 MB in silence, since it could not reach the node either. | `pagelend run` names any large process without the agent's thread whose root has no `/proc`. |
| With a `ulimit -n` of 5 or 6, a daemon's crash killed a child that was attaching, as it had before. | The first attempt left descriptors open, and each now starts with none. Keeping a place for the lifeline also hid it, but only because fewer files were opened. |

**Tests.** All of `test_lone_children.py` failed before.

**Cost.** Two more system calls in each child, and a few more in a container. A child that has to evict now takes its whole job with it, with a message.

**Still open.** Such a child may bring in only an eighth of the job's memory, and cannot fork with pages evicted. `test_a_child_evicts_in_a_root_without_proc` and `test_one_at_a_ulimit_reads_more_than_fits` are expected to fail.
Eviction works without `/proc`, so only the connection is missing. None of these was built.

| Way | What speaks against it |
|---|---|
| A descriptor of the run directory, or a thread that keeps the old root | It is a way out of the new one. |
| A connection from before the `chroot`, on which a child passes a new socket to the node | A program that then gives up root would keep a connection that counts as root's. The node takes a process's pid from its socket, and that could be anybody's. |
| A second, abstract address | No file's permissions guard it. Anybody can take that name while no daemon has it, and in a user namespace the agent cannot tell who has. |
| A private mount of `/proc` | It needs `CAP_SYS_ADMIN`, and other processes' `root` links lead out of the new root. |

**KE16, open.** A child forked at a `ulimit`, without `/proc` or by a raw call cannot evict. If it touches much, or forks, the job ends. It gets no agent's thread. Expected to fail: `test_a_child_evicts_in_a_root_without_proc`, `test_one_at_a_ulimit_reads_more_than_fits`.
