"""In a shortage, a node that runs short jobs one after another sends far more than 64 of the
epochs' messages in an epoch.

Each job that ends, or stops growing, makes the node tell eight others of its vacancy. Nothing
limits how often it does.

No node should handle over 64 messages in an epoch. In the control the same jobs run without a
shortage.
"""
import time

import kit
from cluster_kit import READ, Walker, nodes, run
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 12 --memory 16M --epoch 2s"):
        job = Walker(0, 24 if CONTROL else 220).tell(READ, 500)
        time.sleep(4)
        short = kit.Started(f"while :; do {run(1)} +20 4; sleep 0.02; done")
        time.sleep(2)
        start, before = time.monotonic(), nodes()
        time.sleep(8)
        after, epochs = nodes(), (time.monotonic() - start) / 2
        short.wait(0)
        job.end()
    most = (
        max(
            new["epochs"]["messages"] - old["epochs"]["messages"] for old, new in zip(before, after)
        )
        / epochs
    )
    jobs = (after[1]["jobs_started"] - before[1]["jobs_started"]) / epochs
    return (
        most <= 64,
        (
            f"with {jobs:.0f} short jobs an epoch, the busiest node handled {most:.0f} messages an"
            " epoch, in the mean of four"
        ),
    )


kit.main(case)
