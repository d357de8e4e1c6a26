"""A job that has touched about 0.5 GB of a sparse table is ended for having touched more than
its node can track.

What happens: a program looks up 200,000 keys in a directly addressed table of 256 GiB, and
counts every tenth. After about 65,000 it is ended with "jobs have touched more memory, or in
more places, than a node of this size can track". What should: a user may touch at least 50 GiB.
docs/jobs.md names no limit on places. The control makes the same look-ups in a table of 1.6 GB.
"""
import job_kit
import kit


def case() -> kit.Verdict:
    program = kit.build("sparse_table.c")
    plain = kit.must(program)
    with kit.cluster(job_kit.NODES):
        job, report = job_kit.job(program, limit=120)
    return (job.status, job.output) == (
        0,
        plain,
    ), f"{job}; it had touched {report.get('peak_touched_bytes', 0) >> 20} MB"


kit.main(case)
