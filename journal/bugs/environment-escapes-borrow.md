# Environment escapes borrow

**Fixed where Slurm keeps jobs in cgroups:** a process that has left its ancestors and its session is found by the job's cgroup, which one of the step's tasks must share.
Under `proctrack/linuxproc` Slurm itself has lost such a process. It is then like one of the user's logins, and has the node's default limit. Letting every such job borrow nothing was not built: the node cannot tell
that Slurm has the plugin while no step runs. The rest is of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KS14, fixed.** In 0.4.0, `env -i pagelend run`, or changed `SLURM_` variables, escaped the job's `--borrow`. [The first fix](variables-escape-the-grant.md) left that open in a task with `PAGELEND_SLURM=off`.

**Cause.** Such a task has no keeper, so its limits came from the environment.

**Fix.** The plugin keeps a memfd open in `slurmstepd`, whose name has the step's job and limits (`StepMark`). The node looks for it among a new job's ancestors, and in an orphan's session. Asking the session's leader failed, since `slurmstepd` forks again after `setsid`.

**Not built.** A message from the plugin would be lost with the daemon, and a file would outlast a killed step.

**Cost.** Reading two files in `/proc` for each ancestor as a job starts.

**Left, from the code.** A process that has left both its ancestors and its session is known only by its variables, as is any job of a node that is not root's.

**Test.** `test_a_task_that_is_not_paged_keeps_its_jobs_limit_without_its_variables`.

**Test of what remains.** That test's case `in an orphan with its own session`.
