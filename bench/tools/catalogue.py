"""The twelve tools. Each has a node of its own size, of which it needs 1.4 to 2 times."""

from pathlib import Path
from typing import ClassVar

from harness import community, genomes, jobs
from harness.cache import cached, tool

from pagelend.cluster import Word

from . import inputs
from .layouts import check_layout

SCRIPTS = Path(__file__).resolve().parent / "scripts"
ALIGNMENTS = "grep -v ^@ answer | sort"


class Tool(jobs.Job):
    node_mib: ClassVar[int]
    mbp: ClassVar[int] = 20  # Of its reference.
    reading: ClassVar[str] = "cat answer"  # Prints what all plain runs agree on.

    def reference(self) -> Path:
        return community.reference(self.mbp)

    def write_reads(self, folder: Path) -> None:
        community.write_skewed_reads(self.reference(), self.work, self.seed, folder)

    def index_by(self, *command: Word) -> Path:
        return genomes.index(self.program, self.reference(), lambda _, to: tool(*command, cwd=to))

    def digest(self, folder: Path) -> str:
        """grep fails if the answer is empty."""
        script = f"set -eo pipefail; export LC_ALL=C; ({self.reading}) | grep -a . | sha256sum"
        return tool("bash", "-c", script, cwd=folder).split()[0].decode()


class Bowtie2(Tool):
    """Aligns short reads through an FM index."""

    program = "bowtie2"
    node_mib = 256
    mbp = 200
    read_count = 16_000
    reading = ALIGNMENTS

    def index(self) -> Path:
        return self.index_by(f"{self.program}-build", "--threads", 12, self.reference(), "index")

    def command(self, index: Path | None) -> list[Word]:
        first, second = self.reads()
        files: list[Word] = ["-x", f"{index}/index", "-1", first, "-2", second, "-S", self.output]
        return [self.program, "-p", self.threads, *files]


class Hisat2(Bowtie2):
    """Aligns spliced reads, through many small FM indexes beside a large one."""

    program = "hisat2"
    node_mib = 208
    read_count = 100_000

    def command(self, index: Path | None) -> list[Word]:
        """Splice sites that threads tell each other would make the answer depend on timing."""
        return [*super().command(index), "--no-temp-splicesite"]


class Star(Tool):
    """Aligns spliced reads by binary searches of a suffix array."""

    program = "star"
    node_mib = 736
    mbp = 60
    read_count = 60_000
    reading = "grep -v ^@ Aligned.out.sam | sort"

    def index(self) -> Path:
        options = "--runMode genomeGenerate --runThreadN 8 --genomeSAindexNbases 12 --genomeDir ."
        return self.index_by("STAR", *options.split(), "--genomeFastaFiles", self.reference())

    def command(self, index: Path | None) -> list[Word]:
        files: list[Word] = ["--genomeDir", str(index), "--readFilesIn", *self.reads()]
        return [
            "STAR",
            "--runThreadN",
            self.threads,
            *files,
            "--limitIObufferSize",
            3_000_000,
            9_000_000,
        ]


class Kallisto(Tool):
    """Quantifies transcripts through a hash table of k-mers."""

    program = "kallisto"
    node_mib = 544
    read_count = 600_000
    reading = "cat answer/abundance.tsv"

    def index(self) -> Path:
        def build(fasta: Path, folder: Path) -> None:
            inputs.write_transcripts(fasta, transcripts := folder / "transcripts.fa")
            tool("kallisto", "index", "-i", folder / "index", transcripts)
            transcripts.unlink()

        return genomes.index(self.program, self.reference(), build)

    def command(self, index: Path | None) -> list[Word]:
        options: list[Word] = ["-t", self.threads, "-l", 400, "-s", 58, "--plaintext"]
        return [
            "kallisto",
            "quant",
            *options,
            "-i",
            f"{index}/index",
            "-o",
            self.output,
            *self.reads(),
        ]


class Diamond(Tool):
    """Searches proteins by joining tables of seeds, which it builds as it goes."""

    program = "diamond"
    node_mib = 192
    read_count = 20_000
    protein_count: ClassVar[int] = 200_000

    def reference(self) -> Path:
        return inputs.proteins(self.protein_count)

    def write_reads(self, folder: Path) -> None:
        inputs.write_queries(self.reference(), self.work, self.seed, folder / "queries.fa")

    def queries(self) -> Path:
        return self.reads()[0].with_name("queries.fa")

    def index(self) -> Path:
        return self.index_by("diamond", "makedb", "--in", self.reference(), "-d", "index")

    def command(self, index: Path | None) -> list[Word]:
        files: list[Word] = ["-d", f"{index}/index", "-q", self.queries(), "-o", self.output]
        return ["diamond", "blastp", "-p", self.threads, *files]


class Mmseqs(Diamond):
    """Searches proteins through lists of k-mers, in a pipeline of processes."""

    program = "mmseqs"
    node_mib = 608
    read_count = 4_000
    protein_count = 60_000
    reading = "sort answer"

    def index(self) -> Path:
        return self.index_by("mmseqs", "createdb", self.reference(), "index")

    def command(self, index: Path | None) -> list[Word]:
        files: list[Word] = [self.queries(), f"{index}/index", self.output, "work"]
        return ["mmseqs", "easy-search", *files, "-s", 4, "--threads", self.threads]


class Jellyfish(Tool):
    """Counts k-mers in a hash table that all its threads write."""

    program = "jellyfish"
    node_mib = 256
    read_count = 200_000
    reading = "jellyfish dump -c answer"

    def command(self, index: Path | None) -> list[Word]:
        options: list[Word] = ["-C", "-m", 31, "-s", "64M", "-t", self.threads]
        return ["jellyfish", "count", *options, "-o", self.output, *self.reads()]


class SamtoolsSort(Tool):
    """Sorts alignments by position, all in memory."""

    program = "samtools-sort"
    node_mib = 288
    read_count = 600_000
    reading = "samtools view answer"

    def command(self, index: Path | None) -> list[Word]:
        def align(folder: Path) -> None:
            script = 'set -o pipefail; minimap2 -a -x sr -t 8 "$@" | samtools view -1 -o reads.bam'
            tool("bash", "-c", script, "bash", self.reference(), *self.reads(), cwd=folder)

        reads = cached(f"reads/aligned-{self.mbp}-{self.work}-{self.seed}", align) / "reads.bam"
        return ["samtools", "sort", "-@", self.threads, "-O", "bam", "-o", self.output, reads]


class Wtdbg2(Tool):
    """Assembles a bacterium from long reads. They cover it evenly, and its repeats are busier."""

    program = "wtdbg2"
    node_mib = 52
    read_count = 1_100
    read_options = "-1 9000 -2 9000 -d 20000 -s 100 -e 0.03 -r 0"
    write_reads = jobs.Job.write_reads
    genome_bases: ClassVar[int] = 2_000_000
    reading = "zcat -f answer.{kmerdep,binkmer,alignments.gz}"

    @property
    def name(self) -> str:
        return f"{super().name}-overlaps"

    def reference(self) -> Path:
        return genomes.bacterium("E.Coli", "MG1655-K12", self.genome_bases)

    def digest(self, folder: Path) -> str:
        """Plain runs agree up to the overlaps, but at times clip reads in other places."""
        check_layout(folder / "answer.ctg.lay.gz", self.reads(), self.genome_bases)
        return super().digest(folder)

    def command(self, index: Path | None) -> list[Word]:
        first, second = self.reads()
        options: list[Word] = ["-t", 1]
        return ["wtdbg2", *options, "-i", first, "-i", second, "-o", self.output]


class Numpy(Tool):
    program = "numpy"
    node_mib = 256
    read_count = 4_000_000

    def command(self, index: Path | None) -> list[Word]:
        return ["/usr/bin/python3", SCRIPTS / "cells.py", self.work, self.seed]


class R(Tool):
    program = "r"
    node_mib = 240
    read_count = 20_000

    def command(self, index: Path | None) -> list[Word]:
        return ["Rscript", SCRIPTS / "variants.R", self.work, self.seed]


class Java(Tool):
    program = "java"
    node_mib = 288
    read_count = 8_000_000

    def command(self, index: Path | None) -> list[Word]:
        """Without these options, its heap and its threads would grow with the machine."""
        options = ["-Xmx448m", f"-XX:ActiveProcessorCount={self.threads}"]
        return ["java", *options, SCRIPTS / "Barcodes.java", self.work, self.seed]


# The halves were fixed before any of them had run under pagelend.
HALVES: dict[str, tuple[type[Tool], ...]] = {
    "tuning": (Bowtie2, Kallisto, Diamond, Jellyfish, SamtoolsSort, Numpy),
    "held-out": (Hisat2, Star, Mmseqs, Wtdbg2, R, Java),
}
