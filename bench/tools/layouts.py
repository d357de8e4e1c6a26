"""Checks an assembly that differs from run to run, against the reads that it was made from."""

import gzip
from collections.abc import Iterable
from pathlib import Path

COMPLEMENT = str.maketrans("ACGT", "TGCA")
TOLERANCE = 0.05  # Of the genome's length. Plain runs lack 1.5%, since few reads cover its ends.


def check_layout(path: Path, fastqs: Iterable[Path], genome_bases: int) -> None:
    """Raises unless wtdbg2's contigs are as long as the genome, and each of their pieces has the
    very bases of its read."""
    reads: dict[str, str] = {}
    for fastq in fastqs:
        lines = fastq.read_text().splitlines()
        reads.update(zip((name[1:] for name in lines[::4]), lines[1::4]))
    contig_bases = piece_bases = 0
    with gzip.open(path, "rt") as layout:
        for kind, *fields in map(str.split, layout):
            if kind.startswith(">"):
                contig_bases += int(fields[-1].removeprefix("len="))
            elif kind in ("S", "s"):
                name, strand, start, length, bases = fields
                piece = reads.get(name, "")[int(start) :][: int(length)]
                if bases != (piece if strand == "+" else piece[::-1].translate(COMPLEMENT)):
                    raise RuntimeError(f"WRONG ANSWER: wtdbg2 laid out bases that {name} lacks")
                piece_bases += len(bases)
    if abs(contig_bases / genome_bases - 1) > TOLERANCE or piece_bases < contig_bases:
        raise RuntimeError(f"WRONG ANSWER: wtdbg2 laid out {contig_bases} of {genome_bases} bases")
