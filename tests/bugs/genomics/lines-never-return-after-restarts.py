"""After about ten restarts of its daemon, a minimap2 job gets no lines for the rest of its life,
and bwa next to none.

Its results stay right, but every miss takes a whole page from then on. On a quick network that
cost bwa about a seventh of its speed, and minimap2 nothing.

Lines start afresh under the next daemon, and the job is slower only for a moment
(docs/restarts.md). In the control the daemon is restarted once.
"""
import signal
import time

import kit
from genomics_kit import genomes, write_genomes, write_reads
from kit import CONTROL, stop_daemon


def lines_within(seconds: float) -> int:
    end = time.monotonic() + seconds
    while (lines := kit.node()["owner"]["fetched_lines"]) < 10_000 and time.monotonic() < end:
        time.sleep(0.1)
    return lines


def case() -> kit.Verdict:
    sequences = genomes(32)
    write_genomes("genomes.fa", sequences)
    write_reads("reads.fq", sequences, 5000)
    kit.must("minimap2 -x sr -d index.mmi genomes.fa")
    with kit.cluster("--nodes 5 --disk none"):
        job = kit.Started(
            f"while cat reads.fq; do :; done | {kit.RUN} -- minimap2 -x sr -t 2 -K 1M index.mmi - >"
            " /dev/null 2>&1"
        )
        try:
            counts = [lines_within(20)]
            if counts[0] == 0:
                raise kit.Missed("the job got no lines")
            while len(counts) <= (1 if CONTROL else 25) and counts[-1] > 0:
                stop_daemon(0, signal.SIGTERM)
                kit.verb("restart 0")
                counts.append(lines_within(2) or lines_within(15))
            if job.shell.poll() is not None:
                raise RuntimeError("the job has ended")
        finally:
            job.wait(0)
    return counts[-1] > 0, f"lines under each daemon: {counts}"


kit.main(case)
