"""Inputs that only these tools need. All traffic follows Zipf's law."""

import random
from pathlib import Path

from harness import community
from harness.cache import cached

AMINO_ACIDS = b"LLLLAAAAGGGVVVEEESSSIIKKRRDDTTPPNNQQFFYMHCW"  # About as common as in nature.
TO_AMINO_ACIDS = bytes(AMINO_ACIDS[byte % len(AMINO_ACIDS)] for byte in range(256))
PROTEINS_A_FAMILY = 4


def write_transcripts(fasta: Path, path: Path) -> None:
    """One for each gene of a community."""
    bases = b"".join(fasta.read_bytes().split(b"\n")[1::2])
    with open(path, "wb") as file:
        for at in range(0, len(bases), community.GENE_BASES):
            file.write(b">g%d\n%b\n" % (at, bases[at : at + community.GENE_BASES]))


def relative_of(protein: bytes, draw: random.Random) -> bytearray:
    """Differs in about a fifth of its positions."""
    result = bytearray(protein)
    letters = draw.randbytes(len(protein) // 4).translate(TO_AMINO_ACIDS)
    for at, letter in zip(draw.choices(range(len(protein)), k=len(letters)), letters):
        result[at] = letter
    return result


def proteins(count: int) -> Path:
    def fill(folder: Path) -> None:
        draw = random.Random(0)
        with open(folder / "reference.fa", "wb") as file:
            for number in range(count):
                if number % PROTEINS_A_FAMILY == 0:
                    ancestor = draw.randbytes(draw.randrange(100, 600)).translate(TO_AMINO_ACIDS)
                file.write(b">p%d\n%b\n" % (number, relative_of(ancestor, draw)))

    return cached(f"references/proteins-{count}", fill) / "reference.fa"


def write_queries(fasta: Path, count: int, seed: int, path: Path) -> None:
    draw = random.Random(seed)
    ranking = fasta.read_bytes().split(b"\n")[1::2]
    draw.shuffle(ranking)
    with open(path, "wb") as file:
        for number in range(count):
            protein = ranking[int(len(ranking) ** draw.random()) - 1]
            file.write(b">q%d\n%b\n" % (number, relative_of(protein, draw)))
