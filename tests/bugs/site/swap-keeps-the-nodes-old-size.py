"""After `memory` is lowered and the node restarted, jobs under kernel swap still get the old
size, and `status` hides it.

The node goes from 256M to 64M. A static program that starts afterwards keeps all its 90 MB
resident. Its report gives a limit of 240 MiB, and `status` shows 62 MiB own and no excess. After
a raise, such jobs likewise swap at the old size.

A job alone may have its node, and no more. An excess shows in `status`. docs/site.md asks to
stop pagelend-swap only for a change of `store_dir`, and the unit is made to outlive the node's
restarts.
"""
import json
from pathlib import Path

from site_kit import site, swap_on
from kit import CONTROL, MIB, PAGELEND, Verdict, build, main, only_in_guest, wait_for


def case() -> Verdict:
    churn = build("churn.c", "-static")
    with site(1, memory="64M" if CONTROL else "256M") as nodes, swap_on():
        nodes.restart(0, memory="64M")
        nodes.wait_until_joined()
        job = nodes.job(
            f"systemd-run --scope --quiet --collect {PAGELEND} run --report report.json --"
            f" {churn} 90 0 5000"
        )
        wait_for(job.output, "the heap", 200)
        node = nodes.status()["nodes"][0]
        if (result := job.wait(400)).status != 0:
            raise RuntimeError(str(result))
    report = json.loads(Path("report.json").read_text())
    resident = report["peak_resident_bytes"] // MIB
    return (
        resident < 72,
        (
            f"on a node of {node['memory_bytes'] // MIB} MiB the job had {resident} MiB resident,"
            f" under a limit of {report['limit_bytes'] // MIB}; status gave"
            f" {node['own_bytes'] // MIB} own and {node['excess_bytes'] // MIB} excess"
        ),
    )


only_in_guest()
main(case)
