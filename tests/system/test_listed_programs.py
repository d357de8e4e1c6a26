"""Each program of the shipped list gets lines with no option set, and its plain run's answer."""

import itertools
import json
import os
import random
import re
import subprocess
import time
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, run

BASES = bytes(b"ACGT"[byte % 4] for byte in range(256))
READS_A_ROUND = 400


def tool(*words, **how):
    done = run(words, **how)
    assert done.returncode == 0, done.stderr


def kraken2(work):
    (work / "db/taxonomy").mkdir(parents=True)
    (work / "db/library").mkdir()
    (work / "genome.fa").rename(work / "db/library/genome.fna")
    (work / "db/taxonomy/nodes.dmp").write_text("1\t|\t1\t|\tno rank\t|\n2\t|\t1\t|\tspecies\t|\n")
    names = (f"{taxon}\t|\ttaxon {taxon}\t|\t\t|\tscientific name\t|\n" for taxon in (1, 2))
    (work / "db/taxonomy/names.dmp").write_text("".join(names))
    (work / "db/seqid2taxid.map").write_text("genome\t2\n")
    tool("kraken2-build", "--build", "--load-factor", 0.3, "--db", "db", cwd=work)
    # With more threads it writes its answers in any order.
    return "classify", ["kraken2", "--db", "db", "/dev/stdin"]


def bwa(work):
    tool("bwa", "index", "genome.fa", cwd=work)
    return "bwa", ["bwa", "mem", "-t", "4", "-K", "100000", "genome.fa", "-"]


def minimap2(work):
    tool("minimap2", "-d", "genome.mmi", "genome.fa", cwd=work)
    return "minimap2", ["minimap2", "-c", "-t", "4", "-K", "100k", "genome.mmi", "-"]


def reads_of(genome, numbers):
    def read(number):
        start = random.Random(number).randrange(len(genome) - 300)
        return b">%d\n%s\n" % (number, genome[start : start + 300])

    return b"".join(map(read, numbers))


def has_changed_code(pid, name):
    """Whether that is so of the executable of this process, or of a descendant with that name."""
    if Path(f"/proc/{pid}/comm").read_text() != f"{name}\n":
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return any(has_changed_code(child, name) for child in children)
    # A page stays the process's own copy once the jumps have been taken out again.
    executable = re.escape(os.readlink(f"/proc/{pid}/exe"))
    own_copies = rf" r-xp .* {executable}\n(?:.*\n)*?Anonymous: +(\d+)"
    return any(map(int, re.findall(own_copies, Path(f"/proc/{pid}/smaps").read_text())))


@pytest.mark.parametrize(
    ("prepare", "megabases", "memory"), [(kraken2, 6, "12M"), (bwa, 9, "12M"), (minimap2, 6, "24M")]
)
def test_it_gets_lines_and_the_plain_answer(start_cluster, work, prepare, megabases, memory):
    genome = random.Random(1).randbytes(megabases * 10**6).translate(BASES)
    (work / "genome.fa").write_bytes(b">genome\n%s\n" % genome)
    name, command = prepare(work)
    cluster = start_cluster(7, memory=memory, disk="none")
    reads = b""
    with open(work / "answer", "wb") as answer, subprocess.Popen(
        cluster.job(0, command, work / "report"), stdin=subprocess.PIPE, stdout=answer, cwd=work
    ) as job:
        deadline, rounds_left = time.monotonic() + 120, 3
        for first in itertools.count(0, READS_A_ROUND):
            more = reads_of(genome, range(first, first + READS_A_ROUND))
            job.stdin.write(more)
            reads += more
            rounds_left -= rounds_left < 3 or has_changed_code(job.pid, name)
            if rounds_left == 0 or time.monotonic() > deadline:
                break
        job.communicate(timeout=TIMEOUT)
    assert job.returncode == 0
    report = json.loads((work / "report").read_text())
    lines = report["programs"][name]["lines"]
    assert lines == {"setting": "auto", "set_by": "the shipped list", "used": True}
    assert report["lines"]["fetched"] > 0
    plain = subprocess.run(command, input=reads, cwd=work, capture_output=True, check=True).stdout
    assert plain.count(b"\n") >= reads.count(b">") and (work / "answer").read_bytes() == plain
