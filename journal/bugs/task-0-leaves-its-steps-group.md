# Task 0 leaves its steps group

**Open.** Found by the tester of Slurm. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** In a step of several tasks on a node, task 0 is not in the process group of the others.

Without pagelend all tasks are in the group that task 0 leads. With it, a `kill -USR1 0` of task 0 reaches no other task. So `trap 'kill 0' EXIT` there ends none of them.

The process group should be as without pagelend.

**Cause,** from reading the code of 0.4.0: src/launch/launch.cc:105 gives task 0's command a new group, and the other tasks stay in that of its `pagelend run`.

**Fixes that were not built.** Making no new group in a step of several tasks would bring back [the failure of `kill -- -$$`](slurm-script-leads-no-group.md) there. Letting the others join would make each wait for task 0's command, which may have gone, and each relay would pass Slurm's signals to the whole group.

CONTROL=1 uses a partition without the plugin.

**Test.** `tests/bugs/slurm/task-0-leaves-its-steps-group.py` is expected to fail.
