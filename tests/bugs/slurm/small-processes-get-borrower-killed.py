"""A borrower whose memory is in many small processes is killed by the kernel, far within what it
asked for.

`sbatch --mem=600M` on a node of 250M starts 250 processes, 20 a second, that each hold 1 MiB.
None of them is paged. The job borrows nothing, and at 250M the kernel kills the cgroup's largest
processes, such as `pagelend run`. Where it may kill `slurmstepd` too, Slurm goes on showing the
job as running. The same memory in processes of 5 MiB is paged, and the job ends well.

Use beyond the node should be slowed and not killed.
"""

from kit import CONTROL, Verdict, build, main
from slurm_kit import Site


def case() -> Verdict:
    hold = build("hold.c")
    count, megabytes = (50, 5) if CONTROL else (250, 1)
    with Site() as site:
        job = site.submit(
            "--mem=600M",
            (
                f"for i in $(seq {count}); do {hold} {megabytes} 18 & sleep {0.05 * megabytes};"
                " done | cat"
            ),
        )
        try:
            state = site.finish(job, 50)
        except TimeoutError:
            state = "still running after 50 s"
        lines = site.output(job).splitlines()
        others = [line for line in lines if line not in ("filled", "right")]
        return (
            lines.count("right") == count,
            (
                f"{state}, {lines.count('right')} of {count} finished,"
                f" {site.show(job, 'Admin_Comment')}, {others[-2:]}"
            ),
        )


main(case)
