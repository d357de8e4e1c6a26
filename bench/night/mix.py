"""The nights' work. It is frozen: a change here makes earlier figures incomparable."""

import random
from dataclasses import dataclass
from itertools import count

from harness import large_jobs
from harness.genomes import VARIANTS
from harness.jobs import Bwa, FittingJob, Job, Kraken2, Kraken2Mapped, Megahit, Minimap2, Spades

OWN_JOB = FittingJob()

Entry = tuple[Job, ...]  # Jobs that start together on one node.


@dataclass(frozen=True)
class Site:
    workers: range
    lenders: range
    node_mib: int
    own_jobs_a_minute: float  # On all lenders together.
    capped: bool  # Whether an entry runs under an allocation of its node's memory.


SMALL_SITE = Site(range(16), range(16, 48), node_mib=64, own_jobs_a_minute=10, capped=False)
QUARTER_SITE = Site(range(4), range(4, 12), node_mib=64, own_jobs_a_minute=2.5, capped=False)
LARGE_SITE = Site(range(3), range(3, 16), node_mib=1024, own_jobs_a_minute=0, capped=True)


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
QUARTER = Mix(rounds=3, scale=1.0)
SHORT = Mix(rounds=4, scale=0.02)


def large_queue(seed: int) -> list[Entry]:
    """Every job has reads of its own. The order is fixed, with the longest entries first, since
    in so short a queue a drawn order would decide the last finish."""
    seeds = count(seed * 1000)
    return [
        (large_jobs.Bwa(next(seeds)),),
        (large_jobs.Kraken2(next(seeds)),),
        (large_jobs.Kraken2Mapped(next(seeds)),),
        tuple(large_jobs.Kraken2Mapped(next(seeds), scale=0.1, threads=2) for _ in range(4)),
        (large_jobs.Minimap2(next(seeds)),),
        (large_jobs.RandomWrites(next(seeds)),),
        (large_jobs.Megahit(next(seeds)),),
    ]
