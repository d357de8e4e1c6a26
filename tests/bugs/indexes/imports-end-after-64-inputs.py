"""A job that has read 64 ordinary files in long reads shares no index through its heap any more,
although it has closed them all.

Two jobs each read 70 inputs of 1 MiB, which are no indexes, and then load a sealed index. Each
lends a copy of its own.

Equal pages should be lent once. The limit is "at most 64 files through its heap at a time".
"""
import time
from pathlib import Path

from indexes_kit import cluster, shared, write
from kit import CONTROL, MIB, PAGELEND, Python, Verdict, main, must, node


def case() -> Verdict:
    cluster("--nodes 8 --memory 32M --disk none")
    write("index", 60)
    must(f"{PAGELEND} seal index")
    inputs = 20 if CONTROL else 70
    for number in range(inputs):
        Path(f"input{number}").write_bytes(b"x" * MIB)
    jobs = [Python(f"{PAGELEND} run --dir c --node {number} --") for number in (0, 1)]
    for job in jobs:
        job.do("heap = mmap.mmap(-1, 60 * MIB, flags=mmap.MAP_PRIVATE); buffer = bytearray(MIB)")
        job.do(
            f"[open(f'input{{number}}', 'rb', 0).readinto(buffer) for number in range({inputs})]"
        )
        job.do("open('index', 'rb', 0).readinto(heap)")
    deadline = time.monotonic() + 20
    while (
        lent := [node(number)["lent_bytes"] // MIB for number in (0, 1)]
    ) and time.monotonic() < deadline:
        if max(lent) < 20 and shared("hosted_bytes") > 20:
            break
        for job in jobs:
            job.do("heap.find(b'it reads all of its heap')")
    return (
        max(lent) < 20,
        f"the jobs lend {lent} MiB of their own, and {shared('hosted_bytes'):.0f} MiB are shared",
    )


main(case)
