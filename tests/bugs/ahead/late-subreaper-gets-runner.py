"""A parent that becomes a subreaper after it has forked gets its worker's runners as children.

What happens: with default options, a program forks one worker, calls
prctl(PR_SET_CHILD_SUBREAPER) and waits. `wait` returns processes that it never started, killed
by SIGKILL, before its worker. So it takes a wrong status for the worker's, and gets stray
SIGCHLDs. What should: a runner is not the job's child and sends it no signal. The control calls
prctl before the fork.
"""
import job_kit
import kit


def case() -> kit.Verdict:
    command = f"{kit.build('beside_runners.c')} reap"
    plain = kit.must(command)
    with kit.cluster(job_kit.NODES):
        job, _ = job_kit.job(command)
    return (job.status, job.output) == (0, plain), f"{job}; a plain run: {plain.strip()}"


kit.main(case)
