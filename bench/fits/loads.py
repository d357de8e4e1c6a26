"""What the benchmark runs. Real programs have 8 threads or processes."""

import hashlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness import jobs
from harness.cache import BUILD

from pagelend.cluster import Word


def digest_of_answer(folder: Path) -> str:
    answer = (folder / "answer").read_bytes()
    if not answer:
        raise RuntimeError("a load gave an empty answer")
    return hashlib.sha256(answer).hexdigest()


@dataclass(frozen=True)
class Load:
    command: Sequence[Word]
    digest: Callable[[Path], str] = digest_of_answer


def genomics(job: jobs.Job) -> Load:
    return Load(job.command(job.index()), job.digest)


def shell(script: str, *arguments: Word) -> Load:
    return Load(["bash", "-c", f"set -eo pipefail; ({script}) >answer", "bash", *arguments])


def on_reads(script: str) -> Load:
    """The script's $1 and $2 are 140 MB of short reads each."""
    return shell(script, *jobs.Megahit().reads())


def in_eight(command: str) -> str:
    return f"for i in $(seq 8); do {command} >part$i & done; wait; cat part*"


FORKED_POOL = """
import multiprocessing, sys
READS = open(sys.argv[1], "rb").read()
def kmers(part):
    bases = READS[part * 3000000:][:3000000]
    return len({bases[at:at + 8] for at in range(len(bases))})
print(multiprocessing.get_context("fork").Pool(8).map(kmers, range(8), 1))
"""
SQL = """
create table t as with recursive n(i) as (select 1 union all select i + 1 from n where i < 1000000)
select i, i * 7919 % 100003 as k, hex(i * i) as v from n;
create index by_k on t(k, v); select count(distinct v), sum(i * k) from t;
"""
PERL = r'for (1 .. 400000) { $_ = <>; $n{$_}++ for unpack "(A12)4" } print scalar keys %n'
SOURCES = Path(__file__).resolve().parents[2] / "src"
COMPILE = """ls "$1"/core/memory/*.cc "$1"/core/base/*.cc |
xargs -P8 -n1 g++ -std=c++20 -O1 -I"$1" -c; cat *.o"""
CALLS = BUILD / "pagelend-memory-calls"

PROGRAMS: dict[str, Callable[[], Load]] = {
    "kraken2": lambda: genomics(jobs.Kraken2(scale=20, threads=8)),
    "bwa": lambda: genomics(jobs.Bwa(scale=8, threads=8)),
    "minimap2": lambda: genomics(jobs.Minimap2(scale=15, threads=8)),
    "megahit": lambda: genomics(jobs.Megahit(scale=0.25, threads=8)),
    "spades": lambda: genomics(jobs.Spades(scale=0.6, threads=8)),
    "sort": lambda: on_reads(
        'LC_ALL=C sort --parallel=8 -S 1G "$1" "$2" "$1" -o out; head -c 1M out'
    ),
    "xz": lambda: on_reads('xz -T8 -1 -c "$1"'),
    "zstd": lambda: on_reads('zstd -T8 -7 -c "$1" "$2"'),
    "g++": lambda: shell(COMPILE, SOURCES),
    "sqlite3": lambda: shell(in_eight('sqlite3 :memory: "$1"'), SQL),
    "perl": lambda: shell(in_eight('perl -e "$1" "$2"'), PERL, jobs.Megahit().reads()[0]),
    "python-pool": lambda: shell(
        '/usr/bin/python3 -c "$1" "$2"', FORKED_POOL, jobs.Megahit().reads()[0]
    ),
}

PATTERNS: dict[str, Callable[[], Load]] = {
    "first-touches": lambda: shell('"$1" first-touches', CALLS),
    "first-touches-of-4G": lambda: shell('"$1" first-touches 4096', CALLS),
    "huge-pages": lambda: shell('"$1" huge-pages', CALLS),
    "small-mappings": lambda: shell('"$1" small-mappings', CALLS),
    "realloc": lambda: shell('"$1" realloc', CALLS),
    "short-processes": lambda: shell("for i in $(seq 2000); do /bin/echo $i; done"),
}
