# Cpu time is lost

**Open.** Found by the tester of Slurm. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** Slurm's accounts lose a paged job's CPU time if its script leaves any process running.

The script starts a monitor in the background (here `sleep`), and computes for 3 s. `sacct` has a TotalCPU of about zero. In a partition without the plugin it has 3 s. Slurm's own samples, every 30 s by default, can make up for a part.

The plugin should leave Slurm's accounts right. docs/compatibility.md admits this for `time` only, and its advice does not help here.

**Cause,** from reading the code of 0.4.0: the keeper reaps the command, and src/launch/supervisor.cc:139 waits for the keeper only if that does not stay.

**No sound fix was found.** Only a `wait` passes CPU time up, so `pagelend run` would have to reap the command or its reaper. The keeper cannot exit and leave another, since its orphans would go to `pagelend run`.
It could stop being a subreaper while the relay exits, but any other orphan of that moment would then escape the job's ending.

CONTROL=1 uses the partition without the plugin.

**Test.** `tests/bugs/slurm/cpu-time-is-lost.py` is expected to fail.
