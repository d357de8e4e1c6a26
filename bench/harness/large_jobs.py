"""Jobs whose index or table is 1.4 times their node. At scale 1 they are the large night's."""

from dataclasses import dataclass
from pathlib import Path
from typing import ClassVar

from pagelend.cluster import Word

from . import community, genomes, jobs
from .cache import BUILD

OVERFLOW = 1.4


@dataclass(frozen=True)
class LargeJob(jobs.Job):
    threads: int = 8
    node_mib: int = 1024

    index_bytes_a_base: ClassVar[float]  # In the program's memory, as measured.

    @property
    def name(self) -> str:
        return f"{self.program}-{self.work}-t{self.threads}-{self.node_mib}M-seed{self.seed}"

    @property
    def index_mib(self) -> int:
        return round(OVERFLOW * self.node_mib)

    def reference(self) -> Path:
        return community.reference(round((self.index_mib << 20) / self.index_bytes_a_base / 1e6))

    def write_reads(self, folder: Path) -> None:
        community.write_skewed_reads(self.reference(), self.work, self.seed, folder)


class Kraken2(LargeJob, jobs.Kraken2):
    index_bytes_a_base = 1.748
    read_count = 320_000

    def index(self) -> Path:
        return genomes.index("kraken2", self.reference(), community.build_kraken2)


class Kraken2Mapped(Kraken2, jobs.Kraken2Mapped):
    read_count = 470_000


class Bwa(LargeJob, jobs.Bwa):
    index_bytes_a_base = 1.748
    read_count = 27_000

    def index(self) -> Path:
        return genomes.index("bwa", self.reference(), community.build_bwa)


class Minimap2(LargeJob, jobs.Minimap2):
    index_bytes_a_base = 4.358
    read_count = 220_000

    def index(self) -> Path:
        return genomes.index("minimap2", self.reference(), community.build_minimap2)

    def command(self, index: Path | None) -> list[Word]:
        options: list[Word] = ["-x", "sr", "-c", "-t", self.threads, "-o", self.output]
        return ["minimap2", *options, f"{index}/index.mmi", *self.reads()]


class Megahit(LargeJob, jobs.Megahit):
    """Needs 305 MiB, so fits 1 GiB: an assembly that did not would take over 10 s in RAM.
    Its genome grows with its reads, and not with its node."""

    read_count = 260_000
    write_reads = jobs.Job.write_reads

    def reference(self) -> Path:
        return genomes.bacterium("E.Coli", "MG1655-K12", round(3_000_000 * self.scale))

    def command(self, index: Path | None) -> list[Word]:
        """It sorts all its k-mers at once, whatever memory this machine has."""
        return [*super().command(index), "--mem-flag", 2, "--memory", 4 << 30]


class TableJob(LargeJob):
    """bench/programs/table.cc. Its steps stand in for reads."""

    verb: ClassVar[str]

    def command(self, index: Path | None) -> list[Word]:
        sizes = [self.index_mib, self.threads, self.work, self.seed]
        return [BUILD / "pagelend-table", self.verb, *sizes]


class RandomWrites(TableJob):
    program = "random-writes"
    verb = "update"
    read_count = 7_500_000


class SparseWrites(TableJob):
    program = "sparse-writes"
    verb = "count"
    read_count = 2_400_000


class DependentReads(TableJob):
    program = "dependent-reads"
    verb = "chase"
    read_count = 2_000_000


class LookUps(TableJob):
    program = "look-ups"
    verb = "look-up"
    read_count = 60_000_000


class ForkedLookUps(LookUps):
    """The same work in a pool of forked processes."""

    program = "forked-look-ups"
    verb = "look-up-forked"
