"""80 KB of io_uring buffers keep 40 MB of huge pages in memory, and the job is ended.

What happens: a process fills 40 MB of transparent huge pages while it fits, and registers 4 KB
of each with io_uring. When the node needs the memory none of it can leave, and the job is ended:
"over half of its memory is locked or pinned". What should: only the pinned pages stay. The same
program runs if it has no huge pages, as in the control, or is paged from its start.
"""
import job_kit
import kit


def case() -> kit.Verdict:
    command = f"{kit.build('huge_arenas.c')} pin"
    with kit.cluster(job_kit.NODES):
        job, _ = job_kit.job(command)
    if job.status == 3:
        raise kit.Missed("the program could not set itself up")
    return (job.status, job.output) == (0, "0 wrong\n"), str(job)


kit.main(case)
