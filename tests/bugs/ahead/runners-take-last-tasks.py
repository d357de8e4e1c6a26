"""Under cgroup v1, runners use up a job's pids.max, so the program's own pthread_create fails.

What happens: with default options, a job whose cgroup has room for all of its threads, for
pagelend's own tasks and for three more, probes a table with four threads and then starts 20
others. Each runner has taken two tasks, so some fail. What should: a job whose cgroup has room
for fewer than 1,024 more tasks gets no scouts (docs/run-ahead.md). The control has `--scouts
off`.
"""
import job_kit
import kit


def run(program: str, threads: int, tasks: int, options: str) -> kit.Result:
    with job_kit.cgroup("pids", {"pids.max": tasks}) as group:
        return job_kit.job(
            f"{program} threads {threads}", options, f"echo $$ > {group}/cgroup.procs; exec"
        )[0]


def case() -> kit.Verdict:
    program = kit.build("beside_runners.c")
    with kit.cluster(job_kit.NODES):
        needed = 64 - int(run(program, 64, 64, "--scouts off").output.split()[0])
        job = run(program, 20, needed + 23, "--scouts off" if kit.CONTROL else "")
    return (
        job.status == 0 and job.output.startswith("20 of"),
        f"with pids.max at {needed + 23}: {job}",
    )


kit.main(case)
