"""With `--lines always`, the caches of lines of some jobs take all of a node's memory, and its
jobs all but hang.

What happens: 22 small jobs update tables at random on one node of 48 MB. Each gets a cache of a
24th of the whole node, and 2.2 times that for its stores. Together they leave no room for a
page, and the node admits about ten a second. Jobs of 12 s have not ended after a minute. What
should: the jobs are slow, but each ends. The control has `--lines off`.
"""
import time

import kit


def case() -> kit.Verdict:
    program = kit.build("counter.c")
    with kit.cluster("--nodes 16 --memory 48M --disk none"):
        jobs = []
        for _ in range(22):
            jobs.append(
                kit.Started(
                    f"exec {kit.RUN} --lines {'off' if kit.CONTROL else 'always'} -- {program} 12"
                )
            )
            time.sleep(0.3)
        end = time.monotonic() + 60
        while time.monotonic() < end and any(job.shell.poll() is None for job in jobs):
            time.sleep(0.2)
        statuses = [job.shell.poll() for job in jobs]
        for job in jobs:
            job.wait(0)
    return (
        statuses.count(0) == 22,
        f"of 22 jobs, {statuses.count(None)} hung and {statuses.count(0)} ended well",
    )


kit.main(case)
