"""Checks an assembly that differs from run to run, against the genome that it was made from."""

from pathlib import Path

from harness.cache import tool

LEAST_COVERED = 0.98  # Few reads cover the genome's ends.


def check_contigs(contigs: Path, reference: Path, genome_bases: int, most_errors: float) -> None:
    """Raises unless the contigs cover the genome, and at most that share of their bases is not the
    genome's. Contigs under 500 bases are left out."""
    long_contigs = contigs.with_name("long-contigs.fa")
    long_contigs.write_bytes(tool("seqtk", "seq", "-L", 500, contigs))
    bases = sum(map(len, long_contigs.read_bytes().split(b"\n")[1::2]))
    covered = bytearray(genome_bases)
    matches = 0
    alignments = tool("minimap2", "-c", "--secondary=no", reference, long_contigs)
    for alignment in alignments.splitlines():
        start, end, same = map(int, alignment.split(b"\t")[7:10])
        covered[start:end] = b"\1" * (end - start)
        matches += same
    share = covered.count(1) / genome_bases
    if share < LEAST_COVERED or matches < (1 - most_errors) * bases:
        raise RuntimeError(
            f"WRONG ANSWER: contigs cover {share:.1%} of the genome, "
            f"and {matches} of their {bases} bases are from it"
        )
