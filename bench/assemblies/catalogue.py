"""The six assemblers. Each gets the start of E. coli, from reads that cover it evenly."""

from pathlib import Path
from typing import ClassVar

from pagelend.cluster import Word

from harness import genomes, jobs
from tools.catalogue import Tool

from .contigs import check_contigs


class Assembler(Tool):
    genome_bases: ClassVar[int]
    read_options = jobs.ACCURATE_READS
    write_reads = jobs.Job.write_reads

    @property
    def name(self) -> str:
        return f"assembly-{super().name}-{self.genome_bases}-{self.work}"

    def reference(self) -> Path:
        return genomes.bacterium("E.Coli", "MG1655-K12", self.genome_bases)

    def script(self, text: str) -> list[Word]:
        """It is given the two files of reads."""
        return ["bash", "-e", "-o", "pipefail", "-c", text, self.program, *self.reads()]


class Unrepeatable(Assembler):
    """Its threads make two plain runs differ, so its contigs are held against the genome."""

    most_errors: ClassVar[float]

    def digest(self, folder: Path) -> str:
        check_contigs(folder / self.output, self.reference(), self.genome_bases, self.most_errors)
        return "the genome"


class Spades(Assembler):
    program = "spades"
    genome_bases = 4_600_000
    read_count = 500_000
    reading = "cat assembly/contigs.fasta"

    def command(self, index: Path | None) -> list[Word]:
        first, second = self.reads()
        options: list[Word] = ["--only-assembler", "-k", "21,33,55", "-t", self.threads]
        return ["spades.py", *options, "-1", first, "-2", second, "-o", "assembly"]


class Megahit(Assembler):
    program = "megahit"
    genome_bases = 4_600_000
    read_count = 500_000
    output = jobs.Megahit.output
    digest = jobs.Job.digest

    def records(self, text: str) -> list[str]:
        return jobs.megahit_contigs(text.splitlines())

    def command(self, index: Path | None) -> list[Word]:
        first, second = self.reads()
        options: list[Word] = ["--k-list", "21,41,61", "--no-local", "-t", self.threads]
        return ["megahit", "-1", first, "-2", second, *options, "-o", "assembly"]


class Velvet(Assembler):
    """With more than one thread, its contigs differ from run to run."""

    program = "velvet"
    genome_bases = 700_000
    read_count = 58_000
    reading = "cat assembly/contigs.fa"

    def command(self, index: Path | None) -> list[Word]:
        return self.script(
            """export OMP_NUM_THREADS=1
            velveth assembly 31 -shortPaired -fastq -separate "$1" "$2"
            velvetg assembly -exp_cov auto -cov_cutoff auto"""
        )


class Abyss(Unrepeatable):
    program = "abyss"
    genome_bases = 1_000_000
    read_count = 100_000
    output = "assembly-contigs.fa"
    most_errors = 0.0005

    def command(self, index: Path | None) -> list[Word]:
        return self.script(f'abyss-pe name=assembly k=48 B=50M j={self.threads} in="$1 $2"')


LONG_READS = "-1 9000 -2 9000 -d 20000 -s 100 -e 0.03 -r 0"


class Flye(Unrepeatable):
    """It stops at the draft, since Debian 12's minimap2 lacks an option that its polisher uses."""

    program = "flye"
    genome_bases = 4_600_000
    read_count = 9_000
    read_options = LONG_READS
    output = "assembly/00-assembly/draft_assembly.fasta"
    most_errors = 0.031  # A draft has its reads' errors.

    def command(self, index: Path | None) -> list[Word]:
        """Among reads of one length, it would choose that length as the least overlap."""
        options: list[Word] = ["--min-overlap", 3_000, "-t", self.threads, "-o", "assembly"]
        return ["flye", "--nano-hq", *self.reads(), *options, "--stop-after", "assembly"]


class Miniasm(Assembler):
    """minimap2 finds overlaps, miniasm lays them out, and racon polishes the draft."""

    program = "miniasm"
    genome_bases = 2_000_000
    read_count = 2_500
    read_options = LONG_READS

    def command(self, index: Path | None) -> list[Word]:
        return self.script(
            f"""sed 's#/#_#' "$1" "$2" >reads.fq
            minimap2 -x ava-ont -t {self.threads} reads.fq reads.fq >overlaps.paf
            miniasm -f reads.fq overlaps.paf | awk '/^S/ {{print ">" $2; print $3}}' >draft.fa
            minimap2 -x map-ont -t {self.threads} draft.fa reads.fq >placed.paf
            racon -t {self.threads} reads.fq placed.paf draft.fa >answer"""
        )


# The second half had never run under pagelend when the halves were fixed.
HALVES: dict[str, tuple[type[Tool], ...]] = {
    "tuning": (Spades, Megahit, Velvet),
    "held-out": (Flye, Abyss, Miniasm),
}
