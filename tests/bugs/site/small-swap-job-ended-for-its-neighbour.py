"""A job under kernel swap that uses 4 MB of its `--memory 32M` is ended, because another job in
its cgroup uses 120 MB.

Two static programs run in one cgroup with a limit, as two commands of one Slurm script do. Both
fit, and nothing is swapped. After 20 s the small one ends with status 125: "it is over its
share, and no more of it can be swapped out".

Both should finish. Only a job that is over its share may be ended.
"""
from site_kit import as_user, site, swap_on
from kit import CONTROL, PAGELEND, Verdict, build, main, only_in_guest, sh


def case() -> Verdict:
    churn = build("churn.c", "-static")
    with site(1, memory="256M"), swap_on():
        script = (
            f"{PAGELEND} run -- {churn} {4 if CONTROL else 120} 32 1000 & {PAGELEND} run --memory"
            f" 32M -- {churn} 4 32 1000; echo small=$?; wait $!; echo large=$?"
        )
        result = sh(
            (
                f"systemd-run --scope --quiet --collect -p MemoryMax=240M {as_user(1001)} sh -c"
                f" '{script}'"
            ),
            120,
        )
    if "large=0" not in result.output:
        raise RuntimeError(str(result))
    return "small=0" in result.output, f"{' '.join(result.output.split())} {result.errors.strip()}"


only_in_guest()
main(case)
