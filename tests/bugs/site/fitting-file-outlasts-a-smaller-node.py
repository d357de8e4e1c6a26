"""After a restart with less `memory`, a mapped index that fitted the old node keeps the new one
over its limit until the job ends.

The node goes from 400M to 64M. The job keeps all 200 MB of its sealed index resident, and
`status` shows the excess for good.

A node stays within its limit, and the next daemon takes over a job's mapped files.
docs/restarts.md allows a daemon with less memory. The known excess in that case is of patches,
and passes.
"""
import time

from site_kit import site
from kit import CONTROL, MIB, PAGELEND, Verdict, build, main, must, wait_for


def case() -> Verdict:
    mapper = build("mapper.c")
    must(f"{mapper} make index 200; {PAGELEND} seal index")
    with site(1, memory="64M" if CONTROL else "400M") as nodes:
        job = nodes.job(f"{PAGELEND} run -- {mapper} map index 200")
        wait_for(job.output, "the job's first pass", 100)
        nodes.restart(0, memory="64M")
        nodes.wait_until_joined()
        time.sleep(25)
        node = nodes.status()["nodes"][0]
        must("touch stop")
        if (result := job.wait()).status != 0:
            raise RuntimeError(str(result))
    excess = node["excess_bytes"] // MIB
    return (
        excess < 16,
        (
            f"25 s after the restart, the node of 64 MiB has {node['own_bytes'] // MIB} own and"
            f" {excess} excess"
        ),
    )


main(case)
