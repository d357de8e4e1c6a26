# Paging a Slurm partition, and telling of jobs

**Result.** A SPANK plugin pages a partition, by replacing the first word of each task. A job's waiting was first measured as its waits over its waits plus its CPU time.

## One setting for a partition

A site cannot edit its users' scripts, so something in Slurm must put `pagelend run` before each task. The options were judged from the source of Slurm 22.05 and
its newest branch. Only the last was built, and it is tested on Debian's 22.05 alone.

| Option | Why not |
|---|---|
| `TaskProlog` exports a preloaded library that starts the command again | It suits every release of Slurm, but a static program that `srun` starts would run unpaged with no word. |
| A SPANK plugin that runs `pagelend run` itself | It would skip the task prologs and limits that Slurm applies afterwards. |
| `spank_prepend_task_argv` | Debian 12's Slurm lacks it. |
| **A SPANK plugin that replaces the task's first word** | Chosen. The real word travels in a variable. It misses `--multi-prog`, and must be built for the site's release. |

The stand-in is a program and no script, because a shell may drop variables such as bash's exported functions, on which `module` depends. Slurm also runs a
bare name from the working directory, which a shell does not, so the stand-in does that too.

## The share of time spent waiting

| Measure | Fault |
|---|---|
| Waits over wall time | Eight threads can wait 800% of the time. |
| The time in which any thread waits | With many threads that is nearly always. |
| **Waits over waits plus CPU time** | Chosen. A sleeping job has little of either, so the advice also needs waits of a quarter of the wall time. |

`pagelend run` asks the node every 10 s and prints the advice itself. So one piece of code serves the agent and kernel swap, and needs nothing after a restart.

A first administrator's trial showed a wrong guess: we took many disk faults for a lack of lenders, but on a quick disk they are the node's own choice. The advice now says so.
