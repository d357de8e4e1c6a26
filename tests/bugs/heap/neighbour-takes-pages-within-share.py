"""A job within its share loses a third of its pages to the daemon's tables for its neighbour.

What happens: two jobs run on a node of 64 MB, so each has a share of about 32. One keeps 26 MB.
The other looks at 20,000 pages of a sparse table of 20 GB, and the first loses about 9 MB. What
should: a job within its share keeps its pages, whatever its neighbours do. The control's table
is dense.
"""
from pathlib import Path

import job_kit
import kit


def case() -> kit.Verdict:
    program = kit.build("neighbours.c")
    with kit.cluster(job_kit.NODES):
        small = kit.Started(f"{kit.RUN} -- {program} small")
        kit.wait_for(Path("ready").exists, "the small job")
        kit.must(f"{kit.RUN} -- {program} {'dense' if kit.CONTROL else 'sparse'}", 60)
        Path("stop").touch()
        said = small.wait().output.strip()
    return int(said.split()[0]) < 256, said


kit.main(case)
