"""In a shortage, restarting a node's daemon makes its job the oldest of the cluster, and the job
whose turn it was loses all its lent pages.

Two jobs are each too large for the one lender. The older has the lender, and the younger waits.
The younger's daemon is restarted.

Jobs should take turns by age, and a restart should not change it. The control leaves the restart
out.
"""
import time

import kit
from cluster_kit import READ, Walker, replace_daemon
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 3 --memory 32M"):
        kit.must(f"{kit.PAGELEND} expect --dir c --node 1 younger")
        time.sleep(3)
        older = Walker(0, 72).tell(READ, 500)
        time.sleep(2)
        younger = Walker(1, 72).tell(READ, 500)
        kit.wait_for(
            lambda: older.lent() > 20 and younger.lent() == 0, "the older job to have its turn"
        )
        before = older.lent(), younger.lent()
        if not CONTROL:
            replace_daemon(1)
        time.sleep(8)
        after = older.lent(), younger.lent()
        older.end()
        younger.end()
    return (
        after[0] > after[1],
        f"the older and the younger job had {before} MiB on the lender, and then {after}",
    )


kit.main(case)
