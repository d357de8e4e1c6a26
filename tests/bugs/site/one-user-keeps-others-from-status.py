"""While one user runs a dozen `pagelend status` at a time, other users' `status` and `jobs`
fail.

They exit with 1: "too many users ask at once". Nine commands within a survey's 0.4 to 1.1 s are
enough, as when the tasks of a job start together and each logs the status.

`status` answers any user within about a second. A user may slow the node for others, but not
shut them out (docs/security.md).
"""
import time

from site_kit import as_user, site
from kit import CONTROL, PAGELEND, Verdict, main, sh


def case() -> Verdict:
    with site(2) as nodes:
        for _ in range(2 if CONTROL else 12):
            nodes.job(
                f"{as_user(1001)} sh -c 'while :; do {PAGELEND} status || sleep 0.1; done'"
                " >/dev/null 2>&1"
            )
        time.sleep(2)
        results = []
        for command in ("status", "jobs") * 5:
            results.append(sh(f"{as_user(1002)} {PAGELEND} {command}"))
            time.sleep(0.27)
    failed = [result for result in results if result.status != 0]
    return not failed, f"{len(failed)} of another user's {len(results)} commands failed" + (
        f": {failed[0]}" if failed else ""
    )


main(case)
