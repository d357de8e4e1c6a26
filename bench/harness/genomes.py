"""Real genomes from Debian's example packages, and indexes of about 90 MB built from them."""

import gzip
import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

from .cache import cached, tool

BACTERIA = Path("/usr/share/doc/ragout/examples")
HUMAN_X = Path("/usr/share/doc/smalt/test/data/hs37chrXtrunc.fa.gz")
PLASMODIUM = Path("/usr/share/doc/smalt/test/data/cigar_ref.fa.gz")

VARIANTS = 4  # How many different references of one size human_x and plasmodium can give.

Sequences = Iterable[tuple[str, str]]


def read_fasta(path: Path) -> Iterator[tuple[str, str]]:
    with gzip.open(path, "rt") as file:
        for record in ("\n" + file.read()).split("\n>")[1:]:
            title, _, bases = record.partition("\n")
            yield title.split()[0], bases.replace("\n", "").upper()


def reference(name: str, sequences: Callable[[], Sequences]) -> Path:
    def fill(folder: Path) -> None:
        with open(folder / "reference.fa", "w") as file:
            for title, bases in sequences():
                file.write(f">{title}\n")
                file.writelines(bases[at : at + 80] + "\n" for at in range(0, len(bases), 80))

    return cached(f"references/{name}", fill) / "reference.fa"


def human_x(variant: int) -> Path:
    """51.5 Mbp of the human X chromosome, without its runs of N."""

    def window() -> Sequences:
        bases = next(read_fasta(HUMAN_X))[1].replace("N", "")
        yield "chrX", bases[variant * 4_500_000 :][:51_500_000]

    return reference(f"human-x-{variant}", window)


def plasmodium(variant: int) -> Path:
    """As many consecutive contigs of Plasmodium knowlesi as fit in 17 Mbp."""

    def window() -> Sequences:
        contigs = list(read_fasta(PLASMODIUM))[variant * 20 :]
        totals = accumulate(len(bases) for _, bases in contigs)
        return (contig for contig, total in zip(contigs, totals) if total <= 17_000_000)

    return reference(f"plasmodium-{variant}", window)


def bacterium(species: str, strain: str, length: int) -> Path:
    """The first `length` bases of one strain."""

    def start() -> Sequences:
        title, bases = next(read_fasta(BACTERIA / species / "references" / f"{strain}.fasta.gz"))
        yield title, bases[:length]

    return reference(f"{strain}-{length}", start)


@dataclass(frozen=True)
class Taxon:
    id: int
    parent: int
    rank: str
    name: str
    genome: Path | None = None


def taxonomy() -> Iterator[Taxon]:
    """A made-up tree over 16 bacterial strains, Plasmodium and human."""
    yield Taxon(1, 1, "no rank", "root")
    yield Taxon(2, 1, "superkingdom", "Bacteria")
    for species, name in {10: "E.Coli", 20: "H.Pylori", 30: "S.Aureus", 40: "V.Cholerae"}.items():
        yield Taxon(species, 2, "species", name)
        files = sorted((BACTERIA / name / "references").glob("*.fasta.gz"))
        for strain, file in enumerate(files, species + 1):
            yield Taxon(strain, species, "strain", file.name.removesuffix(".fasta.gz"), file)
    yield Taxon(90, 1, "species", "P.knowlesi", PLASMODIUM)
    yield Taxon(91, 1, "species", "H.sapiens", HUMAN_X)


def metagenome() -> Path:
    """Every genome of the taxonomy, with 5.4 Mbp standing for human. Titles are tTAXON_N."""

    def library() -> Sequences:
        for taxon in taxonomy():
            part = slice(10_000_000, 15_400_000) if taxon.genome == HUMAN_X else slice(None)
            for number, (_, bases) in enumerate(read_fasta(taxon.genome) if taxon.genome else ()):
                yield f"t{taxon.id}_{number + 1}", bases[part]

    return reference("metagenome", library)


def index(kind: str, fasta: Path, build: Callable[[Path, Path], object]) -> Path:
    """A folder that holds nothing but one program's index of a reference."""
    return cached(f"indexes/{kind}-{fasta.parent.name}", lambda folder: build(fasta, folder))


def build_kraken2(
    fasta: Path, folder: Path, taxa: Sequence[Taxon] = (), options: Sequence[object] = ()
) -> None:
    """By default on one thread, since with more the table differs from one build to the next."""
    taxa = taxa or list(taxonomy())
    sources = folder / "sources"
    (sources / "taxonomy").mkdir(parents=True)
    (sources / "library").mkdir()
    shutil.copy(fasta, sources / "library/library.fna")
    tables: dict[str, list[tuple[object, ...]]] = {
        "nodes": [(t.id, t.parent, t.rank) for t in taxa],
        "names": [(t.id, t.name, "", "scientific name") for t in taxa],
    }
    for name, rows in tables.items():
        text = "".join("\t|\t".join(map(str, row)) + "\t|\n" for row in rows)
        (sources / f"taxonomy/{name}.dmp").write_text(text)
    with open(fasta) as lines:
        titles = [line[1:-1] for line in lines if line.startswith(">")]
    owners = "".join(f"{title}\t{title[1:].split('_')[0]}\n" for title in titles)
    (sources / "seqid2taxid.map").write_text(owners)
    tool("kraken2-build", "--build", *(options or ("--threads", 1)), "--db", sources)
    for file in sources.glob("*.k2d"):
        file.rename(folder / file.name)
    shutil.rmtree(sources)


def build_bwa(fasta: Path, folder: Path) -> None:
    tool("bwa", "index", "-p", folder / "index", fasta)


def build_minimap2(fasta: Path, folder: Path) -> None:
    tool("minimap2", "-x", "map-ont", "-t", 1, "-d", folder / "index.mmi", fasta)
