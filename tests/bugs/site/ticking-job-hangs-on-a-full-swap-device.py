"""A job that has filled the swap device hangs instead of being ended, if another of its threads
wakes now and then.

A static program wants 120 MB, with a share of 24M and a device of 32M. A second thread writes
one byte a second, as a timer or a runtime's thread does. The job gets no further than about 55
MB. It is still there 80 s later, with no message, and keeps the device full for all others.

"A job over its share that cannot swap for 20 s is ended". Without the second thread it is.
"""
import time

from site_kit import site, swap_on
from kit import CONTROL, PAGELEND, Verdict, build, main, only_in_guest, wait_for


def case() -> Verdict:
    ticker = build("ticker.c", "-static")
    with site(1, memory="256M") as nodes, swap_on("--size 32M"):
        job = nodes.job(
            f"systemd-run --scope --quiet --collect {PAGELEND} run --swap --memory 24M -- {ticker}"
            f" 120 {int(not CONTROL)}"
        )
        wait_for(lambda: len(job.output().split()) >= 52, "a full device", 120)
        time.sleep(10)
        before = len(job.output().split())
        result = job.wait(80)
    if result.status not in (None, 125):
        raise RuntimeError(str(result))
    if result.status == 125:
        return True, f"at {before} MB: {result.errors.strip()}"
    return (
        False,
        (
            f"the job went from {before} to {len(result.output.split())} MB of 120 in 80 s, and was"
            " not ended"
        ),
    )


only_in_guest()
main(case)
