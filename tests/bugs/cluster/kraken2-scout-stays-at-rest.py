"""If kraken2 starts while the cores are busy, its scout rests for the whole job, which then
takes tens of times as long.

Round trips take 2.4 ms, as in the run of 1,224 daemons. Other programs share the job's core for
its first 12 seconds, as daemons that restart would. The scout's first trials fail, and it rests.
Afterwards the core is idle, but the job gets no scout and no lines, and takes one fault for each
probe. That fits the 26 late jobs of journal/bug-kraken2-hangs-in-rolling-restart.md.

A scout should rest only while it does not pay. In the control nothing else runs.
"""
import os
import random
import time
from pathlib import Path

import kit
from kit import CONTROL


def make_inputs() -> None:
    draw = random.Random(1)

    def bases(count: int) -> str:
        return draw.randbytes(count).translate(b"ACGT" * 64).decode()

    kit.must("mkdir -p db/taxonomy db/library")
    Path("db/taxonomy/nodes.dmp").write_text("1\t|\t1\t|\tno rank\t|\n2\t|\t1\t|\tspecies\t|\n")
    Path("db/taxonomy/names.dmp").write_text(
        "".join(f"{n}\t|\tt{n}\t|\t\t|\tscientific name\t|\n" for n in (1, 2))
    )
    Path("db/seqid2taxid.map").write_text("".join(f"s{n}\t2\n" for n in range(60)))
    genomes = [bases(860_000) for _ in range(60)]
    Path("db/library/all.fna").write_text(
        "".join(f">s{n}\n{genome}\n" for n, genome in enumerate(genomes))
    )
    for name in ("1.fq", "2.fq"):
        reads = (draw.choice(genomes)[draw.randrange(800_000) :][:150] for _ in range(2000))
        Path(name).write_text(
            "".join(f"@r{n}\n{read}\n+\n{'I' * 150}\n" for n, read in enumerate(reads))
        )
    kit.must("kraken2-build --build --fast-build --db db --threads 2")


def case() -> kit.Verdict:
    make_inputs()
    os.sched_setaffinity(0, {random.choice(sorted(os.sched_getaffinity(0)))})
    with kit.cluster("--nodes 4 --net-delay 2400us"):
        for _ in range(3):
            before = kit.node()["owner"]["fetched_lines"]
            others = [
                kit.Started("timeout 12 sh -c 'while :; do :; done'")
                for _ in range(0 if CONTROL else 3)
            ]
            job = kit.Started(f"{kit.RUN} -- kraken2 --db db --output /dev/null --paired 1.fq 2.fq")
            for other in others:
                other.wait(20)
            start = time.monotonic()
            if (result := job.wait(20)).status != 0:
                break
        took, lines = time.monotonic() - start, kit.node()["owner"]["fetched_lines"] - before
    if result.status not in (0, None):
        raise RuntimeError(str(result))
    return (
        result.status == 0,
        (
            f"after {took:.0f} s alone on its core, the job had"
            f" {'' if result.status == 0 else 'not '}ended, with {lines} lines"
        ),
    )


kit.main(case)
