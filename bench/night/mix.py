"""The night's work. It is frozen: a change here makes earlier figures incomparable."""

import random
from dataclasses import dataclass

from harness.genomes import VARIANTS
from harness.jobs import Bwa, FittingJob, Job, Kraken2, Kraken2Mapped, Megahit, Minimap2, Spades

NODES = 48
WORKERS = range(NODES // 3)
LENDERS = range(len(WORKERS), NODES)
OWN_JOB_GAP_S = 6.0  # The mean time between two starts of lenders' own jobs.
OWN_JOB = FittingJob()


@dataclass(frozen=True)
class Mix:
    rounds: int  # Of one job for each of the five programs.
    scale: float  # Of every job's reads.

    def queue(self, seed: int) -> list[Job]:
        """Every job has reads of its own. All kraken2 jobs use one index, which makes it far more
        popular than any of those that bwa and minimap2 take in turn."""
        draw = random.Random(seed)
        jobs = []
        for turn in range(self.rounds):
            reads = seed * 1000 + turn
            five = [
                (Kraken2, Kraken2Mapped)[turn % 2](reads, self.scale),
                Bwa(reads, self.scale, variant=turn % VARIANTS),
                Minimap2(reads, self.scale, variant=turn % VARIANTS),
                Megahit(reads, self.scale),
                Spades(reads, self.scale),
            ]
            jobs += draw.sample(five, len(five))
        return jobs


FULL = Mix(rounds=10, scale=1.0)
SHORT = Mix(rounds=4, scale=0.02)
