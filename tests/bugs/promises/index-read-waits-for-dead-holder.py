"""After a holder's death, a `read` of 128 KiB of an index waits for 100 to 180 ms, on a disk
without any delay.

A job reads a sealed local index in order. Half of its eight holders are killed, so some pages
lose both copies. The reads that meet those wait for read-ahead's patience to run out, although
nobody is loading those pages and the job's own disk is idle. They should end within 50 ms plus
disk time, and turn to the disk after 13 ms, as faults on a mapping of the same file do. With the
default hard disk, the death of one holder, before its last second copies were made, gave 117 to
159 ms.
"""
import mmap
import os
import statistics
import time
from pathlib import Path

import kit


def slowest_disk_read(seconds: float) -> float:
    """In milliseconds. The machine's real disk may be slow for a moment too."""
    file, page, slowest, end = (
        os.open("index", os.O_RDONLY | os.O_DIRECT),
        mmap.mmap(-1, 4096),
        0.0,
        time.monotonic() + seconds,
    )
    while (began := time.monotonic()) < end:
        os.preadv(file, [page], 0)
        time.sleep(0.002)
        slowest = max(slowest, time.monotonic() - began)
    os.close(file)
    return slowest * 1e3


def longest_read(reader: str) -> float:
    kit.must("rm -rf c ready stop")
    with kit.cluster("--nodes 9 --memory 64M --disk none"):
        kit.must(
            f"{kit.PAGELEND} preload --dir c --node 0 index; dd if=index iflag=nocache count=0"
        )
        job = kit.Started(f"{kit.RUN} -- {reader} index 131072")
        try:
            kit.wait_for(Path("ready").exists, "the first pass")
            holders = sorted(range(1, 9), key=lambda number: kit.node(number)["hosted_bytes"])[-4:]
            lost = time.monotonic()
            if not os.environ.get("CONTROL"):
                kit.verb("kill " + ",".join(map(str, holders)))
            disk = slowest_disk_read(1.5)
            assert kit.node(0)["index_read_bytes"] > 60 << 20, "the node did not serve the reads"
        finally:
            Path("stop").touch()
            result = job.wait()
    assert result.status == 0, result
    return max(
        [0]
        + [
            round(float(line.split()[1]) - disk)
            for line in result.output.splitlines()
            if float(line.split()[0]) > lost
        ]
    )


def case() -> kit.Verdict:
    reader = kit.build("timed_reader.c")
    kit.must(f"head -c 88M /dev/urandom > index; {kit.PAGELEND} seal index; sync index")
    times = [longest_read(reader) for _ in range(5)]
    return (
        statistics.median(times) <= 60,
        (
            f"the longest read of 128 KiB in each of five trials took {times} ms more than the"
            " disk's slowest (0: under 20)"
        ),
    )


kit.main(case)
