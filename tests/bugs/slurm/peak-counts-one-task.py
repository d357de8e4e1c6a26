"""A job's `peak` is that of one task, if its tasks free their memory before the first of them
ends.

Three tasks on one node each hold 120M at the same time, and then do something small. The
AdminComment has a peak of about 125M, which is less than the job had resident. A user who sizes
the next job by it asks for a third of what it needs.

`peak` should be "the most that its steps used together", here 360M.
"""
import re

from kit import CONTROL, Missed, Verdict, build, main
from slurm_kit import Site


def case() -> Verdict:
    hold = build("hold.c")
    with Site() as site:
        task = (
            f"{hold} 120 $((5 + 3 * SLURM_PROCID))"
            if CONTROL
            else (
                f"{hold} 120 5; touch done$SLURM_PROCID; until [ -e done0 -a -e done1 -a -e done2"
                " ]; do sleep 0.1; done"
            )
        )
        job = site.submit("-N1 -n3 --mem=500M", f"srun bash -c '{task}'")
        site.finish(job)
        if [word for word in site.output(job).splitlines() if " " not in word] != ["filled"] * 3 + [
            "right"
        ] * 3:
            raise Missed(f"the tasks did not overlap: {site.output(job)!r}")
        comment = site.show(job, "Admin_Comment")
        peak = re.search(r"peak=(\d+)M", comment)
        return (
            bool(peak) and int(peak[1]) >= 330,
            f"three tasks held 360M together, and the comment is {comment}",
        )


main(case)
