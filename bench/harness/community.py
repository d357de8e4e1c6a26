"""A reference of any size, made from real genomes, with its indexes and skewed reads."""

import math
import mmap
import os
import random
from collections.abc import Iterator
from itertools import count, permutations
from pathlib import Path

from . import genomes
from .cache import BUILD, cached, tool

CONTIG_BASES = 1_000_000
TITLE = b">t%d_%06d\n"  # The taxon and the contig's number.
FIRST_TAXON = 100_000  # Keeps all titles of one length, so that a contig's offset is known.
TITLE_BYTES = len(TITLE % (FIRST_TAXON, 0))
CONTIG_BYTES = TITLE_BYTES + CONTIG_BASES + 1
CONTIGS_A_SPECIES = 4
SPECIES_A_GENUS = 8
GENE_BASES = 2_000
READ_BASES = 150
ERROR_RATE = 0.01
COMPLEMENT = bytes.maketrans(b"ACGT", b"TGCA")


def real_bases() -> bytes:
    """About 100 Mbp: human X, Plasmodium and one strain of each bacterium."""
    strains = [min(folder.glob("*.gz")) for folder in sorted(genomes.BACTERIA.glob("*/references"))]
    files = [genomes.HUMAN_X, genomes.PLASMODIUM, *strains]
    text = "".join(bases for file in files for _, bases in genomes.read_fasta(file))
    return text.encode().translate(None, bytes(set(range(256)) - set(b"ACGT")))


def contigs() -> Iterator[bytearray]:
    """Copies of the real bases, each with the four letters renamed in its own way. A copy keeps
    the repeats of a real genome and resembles no other copy. After the 24 plain renamings, odd
    positions are renamed differently from even ones."""
    real = real_bases()
    names = [bytes.maketrans(b"ACGT", bytes(order)) for order in permutations(b"ACGT")]
    for copy in count():
        shift, even = divmod(copy, len(names))
        for at in range(0, len(real) - CONTIG_BASES, CONTIG_BASES):
            contig = bytearray(real[at : at + CONTIG_BASES].translate(names[even]))
            contig[1::2] = real[at + 1 : at + CONTIG_BASES : 2].translate(
                names[(even + shift) % len(names)]
            )
            yield contig


def reference(mbp: int) -> Path:
    def fill(folder: Path) -> None:
        with open(folder / "reference.fa", "wb") as file:
            for number, contig in zip(range(mbp), contigs()):
                file.write(TITLE % (FIRST_TAXON + number // CONTIGS_A_SPECIES, number))
                file.write(contig + b"\n")

    return cached(f"references/community-{mbp}", fill) / "reference.fa"


def contig_count(fasta: Path) -> int:
    return fasta.stat().st_size // CONTIG_BYTES


def taxonomy(fasta: Path) -> Iterator[genomes.Taxon]:
    yield genomes.Taxon(1, 1, "no rank", "root")
    for species in range(math.ceil(contig_count(fasta) / CONTIGS_A_SPECIES)):
        genus = 2 + species // SPECIES_A_GENUS
        if species % SPECIES_A_GENUS == 0:
            yield genomes.Taxon(genus, 1, "genus", f"genus {genus}")
        yield genomes.Taxon(FIRST_TAXON + species, genus, "species", f"species {species}")


def build_kraken2(fasta: Path, folder: Path) -> None:
    options = ("--fast-build", "--threads", min(12, len(os.sched_getaffinity(0))))
    genomes.build_kraken2(fasta, folder, list(taxonomy(fasta)), options)


def build_minimap2(fasta: Path, folder: Path) -> None:
    tool("minimap2", "-x", "sr", "-I", "1000G", "-t", 8, "-d", folder / "index.mmi", fasta)


def build_bwa(fasta: Path, folder: Path) -> None:
    """Gives the same files as `bwa index`, whose two slow steps use one core."""
    prefix = folder / "index"
    tool("bwa", "fa2pac", "-f", fasta, prefix)
    tool(BUILD / "pagelend-sort-suffixes", prefix)
    tool("bwa", "bwtupdate", f"{prefix}.bwt")


def with_errors(read: bytes, draw: random.Random) -> bytearray:
    result = bytearray(read)
    at = draw.expovariate(ERROR_RATE)
    while at < len(result):
        result[int(at)] = draw.choice(b"ACGT".replace(read[int(at) : int(at) + 1], b""))
        at += draw.expovariate(ERROR_RATE)
    return result


def write_skewed_reads(fasta: Path, pairs: int, seed: int, folder: Path) -> None:
    """Writes 1.fq and 2.fq. Genes are drawn by Zipf's law, and each seed ranks them anew."""
    draw = random.Random(seed)
    genes_a_contig = CONTIG_BASES // GENE_BASES
    genes = contig_count(fasta) * genes_a_contig
    ranking = draw.sample(range(genes), genes)
    with (
        open(fasta, "rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as text,
        open(folder / "1.fq", "wb") as first,
        open(folder / "2.fq", "wb") as second,
    ):
        for pair in range(pairs):
            contig, gene = divmod(ranking[int(genes ** draw.random()) - 1], genes_a_contig)
            length = draw.randrange(300, 500)
            at = contig * CONTIG_BYTES + TITLE_BYTES + gene * GENE_BASES
            at += draw.randrange(GENE_BASES - length)
            fragment = text[at : at + length]
            ends = [fragment[:READ_BASES], fragment[-READ_BASES:].translate(COMPLEMENT)[::-1]]
            draw.shuffle(ends)
            for out, end in zip((first, second), ends):
                out.write(b"@r%d\n%b\n+\n%b\n" % (pair, with_errors(end, draw), b"5" * READ_BASES))
