"""A node that is restarted with `lend = false` goes on sending its jobs' pages to other nodes.

It has a job at the restart. For as long as that job runs, its newly written pages go to the
earlier lenders.

With `lend = false` the node "neither hosts pages nor sends any" (docs/site.md).
"""
import time

from site_kit import site
from kit import CONTROL, MIB, PAGELEND, Verdict, build, main, must, wait_for


def case() -> Verdict:
    churn = build("churn.c")
    with site(4) as nodes:
        if CONTROL:
            nodes.restart(0, lend=False)
            nodes.wait_until_joined()
        job = nodes.job(f"{PAGELEND} run -- {churn} 110 200 100")
        wait_for(job.output, "the heap")
        time.sleep(3)
        if not CONTROL:
            nodes.restart(0, lend=False)
            nodes.wait_until_joined()
        time.sleep(3)

        def accepted() -> int:
            return sum(node["lender"]["accepted"] for node in nodes.status()["nodes"][1:])

        before = accepted()
        time.sleep(10)
        sent = (accepted() - before) * 8192 // MIB
        if nodes.status()["nodes"][0]["lend"]:
            raise RuntimeError("the node has not taken the setting")
        must("touch stop")
        if (result := job.wait()).status != 0:
            raise RuntimeError(str(result))
    return sent == 0, f"other nodes accepted {sent} MiB of its pages in 10 s"


main(case)
