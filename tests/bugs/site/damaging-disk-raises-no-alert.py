"""A backing store that returns wrong bits ends every paged job, and no tool of the operator's
shows it.

Three jobs in a row end with "a page could not be read back". `pagelend_disk_errors_total` stays
at 0, so `PagelendDiskErrors` never fires, and `status` has no line "Disk errors". A scheduler
keeps sending jobs to that node.

That alert means "a backing store is full or failing, which ends jobs", and `status` shows
"whatever is wrong".
"""
import urllib.request

from kit import (
    CONTROL,
    PAGELEND,
    RUN,
    Started,
    Verdict,
    build,
    cluster,
    main,
    must,
    sh,
    verb,
    wait_for,
)


def case() -> Verdict:
    churn = build("churn.c")
    with cluster("--nodes 1 --memory 32M --disk none"):
        verb(f"fault 0 {'--fail-reads' if CONTROL else '--corrupt-reads'}")
        for _ in range(3):
            if "could not be read back" not in (result := sh(f"{RUN} -- {churn} 60 1")).errors:
                raise RuntimeError(str(result))
        monitor = Started(f"{PAGELEND} monitor --dir c --port 0")
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            metrics = (
                opener.open(wait_for(monitor.output, "the monitor").strip() + "metrics")
                .read()
                .decode()
            )
        finally:
            monitor.wait(0)
        is_shown = "Disk errors" in must(f"{PAGELEND} status --dir c")
    (errors,) = (
        line.split()[1]
        for line in metrics.splitlines()
        if line.startswith("pagelend_disk_errors_total")
    )
    return (
        float(errors) > 0,
        (
            f"the disk ended 3 jobs; the metric has {errors} errors, and status shows"
            f" {'them' if is_shown else 'none'}"
        ),
    )


main(case)
