# Following a job into a container

**Result.** A container gets the agent and the node's socket through two inherited descriptors, so its image needs nothing of pagelend's.

## Problem

`pagelend run -- apptainer exec ...` ran unpaged, and silently so with `--cleanenv`. A new root has neither
the agent nor the node's socket. In an image with glibc 2.17 or 2.28 the agent did not load at all.

## Getting the agent and the socket in

| Option | Why not |
|---|---|
| Add `--bind` to the launcher's arguments | Not built. Each launcher needs its own, a read-only root has no place for the mount, and `unshare` has no such option. |
| Mount them from a hook on `pivot_root` | Not built. Apptainer is written in Go, and its calls pass no hook. |
| An abstract socket | It does not cross `--unshare-net`, and the agent's file is still missing. |
| A descriptor of the run directory | `..` leads from there to the whole machine, which breaks the sandbox. |
| **Two inherited descriptors, reached through `/proc/self/fd`** | Chosen. It needs `/proc`, which the agent needs anyway. |

The agent's descriptor is of a sealed copy. Root's job in a read-only sandbox could open a descriptor of
the installed file again for writing, and so change every user's agent.

Descriptors have one cost. The agent had been built to need none, since programs close what they do
not know, as Python's `subprocess` does. So `close` and `close_range` now pass over these two. They exist only
after a call that changes the view of files, so other jobs see no difference.

Apptainer filters the environment, but hands on variables with its own prefix, and inherited descriptors. The agent
recognises it by its file's name, sets those variables and starts it again without the agent. Doing that in the
agent's start-up covers every way of launching it, from `pagelend run` itself to a workflow that empties the environment.

## What else was in the way

| Fault | Fix |
|---|---|
| bubblewrap calls `unshare(CLONE_NEWUSER)` after `pivot_root`, before which the agent used to attach. Its thread makes that call fail. | The descriptors make attaching early needless. |
| With `ulimit -s unlimited`, as under Slurm, every program attached at its start. | A program that imports `unshare` or `setns` waits until it grows. |
| A container's first process ignores its own SIGKILL, so the agent could not end it. | It then calls `exit_group`. |
| `mount` is setuid, so a user namespace got a false warning for each call. | The bit counts for nothing there, nor on a `nosuid` mount. |
| Before glibc 2.34, libpthread also asks to start first, and only one library can. The agent would miss what other libraries map as they start. | It starts from a function that libpthread's start-up calls. |
| musl's loader stops at a missing symbol, so an Alpine image would not have run at all. | The agent's glibc symbols are weak, and it only warns there. |
| The daemon knows the agent's code by its file's name, and gives no lines to a process with other code that calls `mprotect`. | The copy's name ends like the file's. |

Within an hour, one `substr` had made the agent depend on libstdc++, and one new use of `_r_debug` on glibc's loader. The
tests in old roots caught both. The first is now a link error.

An attached process still cannot enter a user namespace. Its thread would have to hand its descriptors to another
process, end, and be made again. No launcher that we tried needs that, so it is only explained on standard error.

## Speed

`bench/run containers PROGRAM --runs 1`, four times, at commit f52aaea. Each job had eight threads on a 64 MB node, and ran as
`nobody`, with `--scale 4` for kraken2 and 2 for the aligners. The four programs ran side by side, each on 8 cores of
an otherwise idle AMD EPYC with 32. The times are in seconds, and the medians are compared.

| | Outside | `apptainer --containall` | `bwrap --unshare-all` | `unshare -r` |
|---|---|---|---|---|
| kraken2 | 12.9, 18.9, 29.0, 14.2 | 14.1, 18.5, 13.3, 15.4 (-11%) | 14.1, 13.9, 13.8, 14.6 (-15%) | 13.9, 11.3, 13.6, 13.9 (-17%) |
| kraken2, mapped | 14.7, 14.8, 15.4, 22.0 | 15.4, 15.2, 15.8, 15.8 (+3%) | 22.4, 15.9, 19.7, 20.8 (**+34%**) | 14.1, 18.2, 14.3, 14.5 (-5%) |
| bwa | 15.0, 12.1, 12.1, 12.9 | 15.1, 12.3, 16.0, 16.2 (**+24%**) | 13.5, 14.9, 16.6, 17.4 (**+26%**) | 10.2, 12.2, 11.6, 12.5 (-5%) |
| minimap2 | 12.0, 11.6, 12.0, 12.4 | 12.2, 12.5, 12.7, 12.4 (+4%) | 12.2, 12.4, 11.8, 12.7 (+2%) | 12.3, 11.3, 11.9, 13.6 (+1%) |

Three of the twelve miss the target of 10%, and the runs outside spread as widely. bwa has two speeds, which go with
whether it keeps its lines, and it had both inside and outside. With `PAGELEND_LINES=always` (a2e6a74, five runs each, on a machine at a load of 40 to 70)
it fetched about as much everywhere: 162,000 to 173,000 times outside, and 167,000 to 175,000 inside. Its medians there were +12% and +20%,
within a range of 5.7 to 10.4 s outside, and mapped kraken2's were +5% and -10%. So we found no cost of the container's own, but have
not shown that there is none.

With glibc 2.17 a table took 13.7 s to probe, against 3.5 s with 2.28. Its loader pads a function in another way, so the
agent refused lines. A test now asks for lines in each image.

## The client in an old image

All of `pagelend` cannot be static, since Debian has no archive of Zydis, and the daemon needs the name service.
`pagelend-static` links the same objects of `run` alone.

## Processes that escape

The hook on `exec` names a static program, but misses what a Go program starts. So `pagelend run` walks its
descendants every 50 ms, or more seldom if that would take over 0.5% of a core, and names a large one without the agent.
Our first test for that was a missing agent's thread. A child of `vfork` has none either, so the mappings are read
too. Those are hidden after `PR_SET_DUMPABLE`, which gave a false alarm until such a child was judged by its parent's name.

## Programs that size themselves

| Option | Why not |
|---|---|
| Show every job a larger `/proc/meminfo` and cgroup limit | Not built. `sort`, MEGAHIT and Java take what they are shown, so runs that fit would begin to page. |
| Put `-Xmx` into `JAVA_TOOL_OPTIONS` | Not built. The same, and Java announces it on standard error. |
| **Tell the job which option to give** | Chosen. It is always in the report, and on standard error if the job fails. |

## A command that outlived its job

With `pagelend run`, the keeper and the relay all killed, the daemon finds a job's processes by their environment. A
command that had not yet reached `exec` showed none, and lived on in 23 of 200 tries. It now has `PR_SET_PDEATHSIG`.
