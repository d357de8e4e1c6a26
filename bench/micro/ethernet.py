"""Real nodes behind a switch that carries packets of 1,500 bytes, and loses some."""

import tempfile
from argparse import Namespace
from pathlib import Path

from harness.cache import BUILD

from pagelend.lan import Lan

from .figure import Figures
from .patterns import NODE_MIB, RANDOM_MIB, walk

WALKS = (("random", RANDOM_MIB, 4), ("sequential", 3 * NODE_MIB, 1))


def losses(options: Namespace) -> Figures:
    for pattern, mib, threads in WALKS:
        for share in (0, 0.0001, 0.001, 0.01):
            with (
                tempfile.TemporaryDirectory(prefix="pagelend-") as work,
                Lan(options.pagelend, Path(work) / "lan", 6, memory=f"{NODE_MIB}M") as lan,
            ):
                lan.lose(share)
                program = [BUILD / "pagelend-access", pattern, str(mib), threads, options.seconds]
                done = walk(lan.job(0, program), mib)
            yield f"{pattern}, {share:.2%} lost, faults/s", done.misses_a_second
