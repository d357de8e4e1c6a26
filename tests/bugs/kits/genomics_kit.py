"""What the cases with kraken2, bwa and minimap2 share."""
import random
from pathlib import Path

import kit

DRAW = random.Random(1)


def genomes(count: int, length: int = 860_000) -> list[str]:
    return [DRAW.randbytes(length).translate(b"ACGT" * 64).decode() for _ in range(count)]


def write_genomes(name: str, sequences: list[str]) -> None:
    Path(name).write_text("".join(f">s{n}\n{sequence}\n" for n, sequence in enumerate(sequences)))


def write_reads(name: str, sequences: list[str], count: int, length: int = 150) -> None:
    with open(name, "w") as reads:
        for n in range(count):
            sequence = DRAW.choice(sequences)
            start = DRAW.randrange(len(sequence) - length)
            reads.write(f"@r{n}\n{sequence[start:start + length]}\n+\n{'I' * length}\n")


def build_kraken2(folder: str, sequences: list[str]) -> None:
    """Sixty genomes give a table of about 90 MB."""
    kit.must(f"mkdir -p {folder}/taxonomy {folder}/library")
    Path(folder, "taxonomy/nodes.dmp").write_text(
        "1\t|\t1\t|\tno rank\t|\n2\t|\t1\t|\tspecies\t|\n"
    )
    Path(folder, "taxonomy/names.dmp").write_text(
        "".join(f"{n}\t|\tt{n}\t|\t\t|\tscientific name\t|\n" for n in (1, 2))
    )
    Path(folder, "seqid2taxid.map").write_text("".join(f"s{n}\t2\n" for n in range(len(sequences))))
    write_genomes(f"{folder}/library/all.fna", sequences)
    kit.must(f"kraken2-build --build --fast-build --db {folder} --threads 2")
