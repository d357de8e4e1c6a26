"""Genomics jobs: their inputs, their commands, and the answer that a plain run gives."""

import hashlib
import json
import re
import tempfile
from abc import ABC, abstractmethod
from dataclasses import astuple, dataclass
from pathlib import Path
from typing import ClassVar

from pagelend.cluster import Word

from . import genomes
from .cache import cached, tool
from .program import Program

SHORT_READS = "-1 150 -2 150 -e 0.01"
ACCURATE_READS = "-1 150 -2 150 -e 0.002 -r 0"
LONG_READS = "-1 3000 -2 3000 -d 7000 -s 100 -e 0.05"
CIRCULAR = 2  # Among the flags of a contig of MEGAHIT's.


@dataclass(frozen=True)
class Plain:
    """What a job does in RAM, without pagelend."""

    digest: str
    wall_s: float
    cpu_s: float


@dataclass(frozen=True)
class Job(ABC):
    """One run of one program. It writes its answer below the folder that it is started in."""

    seed: int = 1  # Draws the reads.
    scale: float = 1.0  # Of the number of reads. Indexes keep their size.
    threads: int = 1
    variant: int = 0  # Chooses among the references, for the programs that have several.

    program: ClassVar[str]
    read_count: ClassVar[int]
    read_options: ClassVar[str]
    output: ClassVar[str] = "answer"

    @abstractmethod
    def reference(self) -> Path:
        """The genome that the reads come from."""

    @abstractmethod
    def command(self, index: Path | None) -> list[Word]:
        """The command line, given this job's index or a copy of it."""

    def index(self) -> Path | None:
        return None

    def naming(self, index: Path | None) -> list[str]:
        """What `pagelend run` needs so that it pages this index of the job's, or this copy."""
        return []

    def records(self, text: str) -> list[str]:
        """The answer, without what may differ between two plain runs."""
        return text.splitlines()

    @property
    def name(self) -> str:
        return "-".join(map(str, (self.program, *astuple(self))))

    @property
    def work(self) -> int:
        """How many pairs of reads it has."""
        return round(self.read_count * self.scale)

    def write_reads(self, folder: Path) -> None:
        options: list[Word] = ["-S", self.seed, "-N", self.work, *self.read_options.split()]
        tool("wgsim", *options, self.reference(), "1.fq", "2.fq", cwd=folder)

    def reads(self) -> tuple[Path, Path]:
        name = f"reads/{self.reference().parent.name}-{self.work}-{self.seed}"
        folder = cached(name, self.write_reads)
        return folder / "1.fq", folder / "2.fq"

    def digest(self, folder: Path) -> str:
        records = self.records((folder / self.output).read_text())
        if not records:
            raise RuntimeError(f"{self.name} gave an empty answer")
        return hashlib.sha256("\n".join(records).encode()).hexdigest()

    def run_plainly(self) -> Plain:
        command = self.command(self.index())
        with tempfile.TemporaryDirectory(prefix="plain-") as work:
            ending = Program(command, Path(work)).wait(self.name)
            return Plain(self.digest(Path(work)), ending.wall_s, ending.cpu_s)

    def plain(self) -> Plain:
        """The first plain run on this machine."""

        def fill(folder: Path) -> None:
            (folder / "plain.json").write_text(json.dumps(astuple(self.run_plainly())))

        return Plain(*json.loads((cached(f"plain/{self.name}", fill) / "plain.json").read_text()))


class Kraken2(Job):
    """Reads its hash table into the heap and probes it uniformly at random."""

    program = "kraken2"
    read_count = 20_000
    read_options = SHORT_READS

    def reference(self) -> Path:
        return genomes.metagenome()

    def index(self) -> Path:
        return genomes.index("kraken2", self.reference(), genomes.build_kraken2)

    def command(self, index: Path | None) -> list[Word]:
        options: list[Word] = ["--threads", self.threads, "--output", self.output]
        return ["kraken2", "--db", str(index), *options, "--paired", *self.reads()]


class Kraken2Mapped(Kraken2):
    """Maps the table instead."""

    program = "kraken2-mapped"

    def command(self, index: Path | None) -> list[Word]:
        return [*super().command(index), "--memory-mapping"]

    def naming(self, index: Path | None) -> list[str]:
        """Copies are sealed, and the original is not."""
        return [f"--index={index}"] if index == self.index() else []


class Bwa(Job):
    """Reads its index into the heap. Part of the index is hot."""

    program = "bwa"
    read_count = 5_000
    read_options = SHORT_READS

    def reference(self) -> Path:
        return genomes.human_x(self.variant)

    def index(self) -> Path:
        return genomes.index("bwa", self.reference(), genomes.build_bwa)

    def command(self, index: Path | None) -> list[Word]:
        options: list[Word] = ["-K", 10_000_000, "-t", self.threads, "-o", self.output]
        return ["bwa", "mem", *options, f"{index}/index", *self.reads()]

    def records(self, text: str) -> list[str]:
        return [line for line in text.splitlines() if not line.startswith("@PG")]


class Minimap2(Job):
    """Loads its index into thousands of small allocations, where it nearly doubles."""

    program = "minimap2"
    read_count = 1_000
    read_options = LONG_READS

    def reference(self) -> Path:
        return genomes.plasmodium(self.variant)

    def index(self) -> Path:
        return genomes.index("minimap2", self.reference(), genomes.build_minimap2)

    def command(self, index: Path | None) -> list[Word]:
        options: list[Word] = ["-c", "-t", self.threads, "-o", self.output]
        return ["minimap2", *options, f"{index}/index.mmi", self.reads()[0]]


class FittingJob(Minimap2):
    """Needs about 46 MB, so fits its node: a lender's own work."""

    program = "minimap2-small"
    read_count = 15_000

    def reference(self) -> Path:
        return genomes.bacterium("E.Coli", "MG1655-K12", 4_000_000)

    def command(self, index: Path | None) -> list[Word]:
        return [*super().command(index), "-K", "10M"]


def megahit_contigs(lines: list[str]) -> list[str]:
    """Its threads decide the contigs' order, and where a circular one is cut open. So a circle
    counts as its overlapping pieces of k + 1 bases, from both strands."""
    records = []
    for title, bases in zip(lines[::2], lines[1::2], strict=True):
        k, _, flags = map(int, re.findall(r"\d+", title)[:3])
        if flags & CIRCULAR:
            strands = bases, bases[::-1].translate(str.maketrans("ACGT", "TGCA"))
            records += [each[at : at + k + 1] for each in strands for at in range(len(bases) - k)]
        else:
            records.append(bases)
    return sorted(records)


class Megahit(Job):
    """Assembles E. coli at 26x. Most of the pages that it evicts are dirty."""

    program = "megahit"
    read_count = 400_000
    read_options = ACCURATE_READS
    output = "assembly/final.contigs.fa"

    def reference(self) -> Path:
        return genomes.bacterium("E.Coli", "MG1655-K12", round(4_639_675 * self.scale))

    def command(self, index: Path | None) -> list[Word]:
        first, second = self.reads()
        options: list[Word] = ["--k-list", "21,41", "--no-mercy", "--no-local", "-t", self.threads]
        return ["megahit", "-1", first, "-2", second, *options, "-o", "assembly"]

    def records(self, text: str) -> list[str]:
        lines = text.splitlines()
        return lines if self.threads == 1 else megahit_contigs(lines)


class Spades(Job):
    """Assembles 700 kbp of H. pylori at 17x, with an allocator of its own."""

    program = "spades"
    read_count = 40_000
    read_options = ACCURATE_READS
    output = "assembly/contigs.fasta"

    def reference(self) -> Path:
        return genomes.bacterium("H.Pylori", "G27", round(700_000 * self.scale))

    def command(self, index: Path | None) -> list[Word]:
        first, second = self.reads()
        options: list[Word] = ["--only-assembler", "-k", "21,33", "-t", self.threads]
        return ["spades.py", *options, "-1", first, "-2", second, "-o", "assembly"]
