# `--or-unpaged` failed a command that the swap service refused

Found by the review of 0.2.0.

A static program in a cgroup without the memory controller gave status 125, and so would every such task under Slurm's plugin. The
service is asked by the command's own process, after `pagelend run` has decided that the job has started.

That process now says that it runs unpaged, and goes on. It still has its keeper and relay, and its report has no `way`.
`test_a_job_that_has_no_safe_place_is_refused_or_runs_unpaged` in `tests/kernel` shows it.
