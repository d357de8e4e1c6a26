"""While a process has a runner, it cannot reserve 64 TiB of addresses, as it can in a plain run.

What happens: with default options, a program probes a table and then maps 64 TiB with PROT_NONE,
as arenas and runtimes with a reserved heap do. The call fails with ENOMEM. What should: it
succeeds, since run-ahead changes only speed. The control has `--scouts off`.
"""
import job_kit
import kit


def case() -> kit.Verdict:
    command = f"{kit.build('beside_runners.c')} reserve"
    plain = kit.must(command)
    with kit.cluster(job_kit.NODES):
        job, report = job_kit.job(command, "--scouts off" if kit.CONTROL else "")
    return (job.status, job.output) == (
        0,
        plain,
    ), f"{job}, with {report['run_ahead']['runners']} runners"


kit.main(case)
