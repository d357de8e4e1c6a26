"""After a parent has limited its worker's addresses by prlimit, the worker's runners make every
malloc fail.

What happens: with default options, a worker of under 300 MB probes a table. Its parent, in the
same job, gives it an RLIMIT_AS of 2 GB. Each runner holds over 4 GiB of the worker's addresses,
so a malloc of 1 MB fails, also a second later. What should: it succeeds. A process with any
`ulimit -v` gets no scouts (docs/run-ahead.md). The control has `--scouts off`.
"""
import job_kit
import kit


def case() -> kit.Verdict:
    command = f"{kit.build('beside_runners.c', '-fno-builtin')} limit"
    plain = kit.must(command)
    with kit.cluster(job_kit.NODES):
        job, _ = job_kit.job(command, "--scouts off" * kit.CONTROL)
    return (job.status, job.output) == (0, plain), str(job)


kit.main(case)
