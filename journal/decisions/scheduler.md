# The scheduler knows

**Result.** The owner holds a job to its `--borrow`. In Slurm a licence stands for a megabyte of a job, and a reservation holds back those for which there is no memory.

## Problem

Tried as a service, pagelend gave right answers and nothing else. `sbatch --mem=90G` was refused on nodes of 64, a job that asked for 60 MB filled every lender,
nothing kept jobs from starting when no memory was idle, and `sacct` showed a job of 1.5 GB as 42 MB.

## Holding a job to its limit

The owner counts, since it alone knows where its pages are. A set tells its `Allowance` its new total when it pushes, and once an epoch. A fall may thus be
told late, which errs on the safe side, and no path that frees a copy needed a change. A page costs two comparisons.

- Copies of resident pages count, as they take lenders' memory. So a job whose limit just covers its overflow would fill it with those. From seven eighths on, it frees them as in a shortage.
- Copies on lost lenders stay recorded, so a job at its limit could never refill. I first left them out of the count. The independent check then found 14.5 MB lent under a limit of 8: a paused lender had come back.
  They now count, and a page may take the room of its own lost copy.
- A job at its limit faults on its disk, which looks like starving. It would have displaced others' pages for room that it may not use. Such faults are not counted.

## What a licence stands for

| Option | Outcome |
|---|---|
| A borrowed megabyte | Not built. On an idle cluster all memory can be borrowed, so one pass of the scheduler would start a job on every node, and leave no lender. No follower is quick enough. |
| **A megabyte of the job, local or borrowed** | The total hardly changes as such jobs start, so there is no race, and following is only for deaths, drains and other work. |

| How the count follows | Outcome |
|---|---|
| `sacctmgr modify resource` | Not built. It needs slurmdbd, and `license_job_test` gives an error, not a wait, for a job that wants more than the count of the moment. |
| **A reservation of the surplus** | Jobs wait, and it can grow past the licences that are in use. |

Licences finished 8% to 61% more jobs an hour than turns ([figures](../measurements/earlier-figures/scheduler-before-0.6.0.md)). Five jobs ran at once, and not eight. The first pair of runs was on an earlier build.
The count dips while a prolog holds memory that its job has yet to touch, which only delays the next start. Jobs that share one index each take licences for it. That is open.

## Fair shares

Dividing the room equally would slow every job ([shortage.md](shortage.md)), so whole jobs give way. Two designs were dropped on paper:

- *A level for each user, by water-filling.* With jobs of 30% of the room, two users get one each and 40% stays idle.
- *Comparing what users have lent.* A job takes minutes to fill its room, so the richer user would give up a job in every epoch until then, and get them back afterwards.

So a user's wealth is what its jobs have that are no longer starved, and free or half-filled room counts as the poorest user's. `fair_shares_test.cc` shows that this comes to rest. It has not run in the simulator at size.
It was once seen to fail with default options under load, and no record was kept. That did not recur in two runs on six nodes of 64 MiB, where one user's two jobs were joined by another's two: within two looks, 3 s apart, each user had one job served, and kept it for a minute.

The list of users took the fullest report to 17,723 bytes and the fullest plan to 16,468, where 16,384 aborts the daemon. The test of their sizes had left out the starved jobs too, which alone made 16,475.
A report of over 512 silent nodes now has neither list, and a plan limits the 16 richest users.

## Slurm

- The filter can reach a batch job's environment, but not that of `srun` or `salloc`. `AdminComment` serves all three, and users cannot change it. The first step on a node asks for it, and later ones inherit the answer.
- The figures cannot wait for the epilog: `_update_job` refuses a finished job. The plugin's `task_exit` comes just before. A cancelled job has finished even then, so the script falls back on `sacctmgr`.
  Both were run against slurmdbd and MariaDB, with an array and a Snakemake pipeline. The tests use `jobcomp/lua` instead, which starts in no time.
- `slurm_load_job` and `job_desc_msg_t` change between 25.05 and 26.05, so a script calls the commands.
- An array's last task has the array's own id, so updating or requeueing that id would hit all tasks.
- `RequeueExit=125` would requeue for ever, and also for a wrong option or a program's own 125. `pagelend run` knows that it ended the job, so it asks.
- From 23.11 the plugin uses `spank_prepend_task_argv`. Before that it still writes to `S_JOB_ARGV`, for want of another way. It was compiled with the headers of each release from 23.02 to 26.11.

With `proctrack/linuxproc`, a job that was cancelled as it started [could leave its script's first child running](../bugs/cancelled-job-leaves-a-child.md).

## A site from the docs alone

Four nodes with slurmdbd, and the unpacked package. A Snakemake pipeline of minimap2 asked for 450 and 480 MB on nodes of 250. Two of its four mappings waited for licences, all five outputs
equalled those of an unpaged run, and `sacct` had each step's figures. These were wrong:

- `--mem-per-cpu=300M -n2` was reckoned as one task a node, and became `--mem`. Slurm could then put both tasks on one node, with half their memory. The filter now also sets the tasks per node.
- Only `-N` multiplied the licences, and not the nodes that the tasks need. `scontrol update` could add nodes afterwards, or move the job to an unpaged partition with its memory cut.
- Slurm exports a plugin's options, so a pipeline's head job gave its `--borrow` to every job that it submitted.
- A job that started while the controller was down lost its grant without a word, and its steps inherited that answer.

**Scouts without a cgroup** had been banned, since a starting runner shows the job's memory as its own. The moment is real: on a busy machine, a job that started a runner every 1.5 s saw such a child in 0.23% of its own looks.
But `OverMemoryKill` with `proctrack/linuxproc`, looking once a second, killed none of 36 such jobs, with 766 runners in about 1,100 looks. It did kill an unpaged job that was too large. Presumably the moment is over between its listing
and its reading. That does not rule a kill out, and other trackers were not tried. But Slurm's default is a look in 30 s, every `posix_spawn` has the same moment, and the ban also hit sites that enforce nothing. So it went, with `may_have_runners`.
The tests that run under `OverMemoryKill` keep scouts off, so that none depends on that chance.
