# A container is not paged under a small `ulimit -f` (open)

**How it showed.** A tester found that `unshare -m` and `bwrap` died of SIGXFSZ under `ulimit -f 100`.

**Cause.** The sealed copy of the agent is a memfd, and writes to that count against the limit. The agent's file has less than 256 KiB.

**Fixed.** The copy stays empty if it would not fit. The launcher lives, and a new namespace that still sees the installed agent is paged.
The two passing tests in `test_containers.py` whose names end with `under_a_small_limit_of_file_size` failed before. It costs one `getrlimit` and two `fstat` for each container,
and one `fstat` for each program that starts in it.

**Open.** A root without the agent's file runs unpaged, and standard error says why. `test_a_container_is_paged_under_a_small_limit_of_file_size` is expected to fail.

| Option | Why not |
|---|---|
| Raise the limit for a moment | `ulimit -f` lowers the hard limit too. |
| A descriptor of the installed file | Root's container could open it again for writing. |
| The node makes the copy | It needs a new request. Each copy would be the daemon's memory for as long as a user kept it, and root's container could change the mode of one that all share. It was not built. |
| Fill the copy through a mapping | `ftruncate` and `fallocate` obey the same limit. |

**KP70, open.** A container runs unpaged under a `ulimit -f` below 256 KiB. The node could make the agent's copy. Expected to fail: `test_a_container_is_paged_under_a_small_limit_of_file_size`.
