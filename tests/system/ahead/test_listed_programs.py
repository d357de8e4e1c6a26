"""Each program of the shipped list gets lines with no option set, and its plain run's answer."""

import itertools
import json
import os
import random
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, copy_job_program, run

BASES = bytes(b"ACGT"[byte % 4] for byte in range(256))
READS_A_ROUND = 400
PRELOAD = "LD_PRELOAD=./job_checksum_library"
CHANGED = "the code has changed"
UNLISTED = "its executable or a library is not listed"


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


def write_genome(work, megabases):
    genome = random.Random(1).randbytes(megabases * 10**6).translate(BASES)
    (work / "genome.fa").write_bytes(b">genome\n%s\n" % genome)
    return genome


def align_until(is_reached, cluster, work, genome, command, prefix=()):
    """Feeds reads until shortly after is_reached(pid), checks the answer, and gives the report."""
    reads = b""
    words = cluster.job(0, [*prefix, *command], work / "report")
    with open(work / "answer", "wb") as answer, open(work / "errors", "wb") as errors:
        job = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=answer, stderr=errors, cwd=work)
    with job:
        deadline, rounds_left = time.monotonic() + 120, 3
        for first in itertools.count(0, READS_A_ROUND):
            more = reads_of(genome, range(first, first + READS_A_ROUND))
            job.stdin.write(more)
            reads += more
            rounds_left -= rounds_left < 3 or is_reached(job.pid)
            if rounds_left == 0 or time.monotonic() > deadline:
                break
        job.communicate(timeout=TIMEOUT)
    assert job.returncode == 0, (work / "errors").read_text()
    plain = subprocess.run(command, input=reads, cwd=work, capture_output=True, check=True).stdout
    assert plain.count(b"\n") >= reads.count(b">") and (work / "answer").read_bytes() == plain
    return json.loads((work / "report").read_text())


@pytest.mark.parametrize(
    ("prepare", "megabases", "memory"), [(kraken2, 6, "12M"), (bwa, 9, "12M"), (minimap2, 6, "24M")]
)
def test_it_gets_lines_and_the_plain_answer(start_cluster, work, prepare, megabases, memory):
    genome = write_genome(work, megabases)
    name, command = prepare(work)
    cluster = start_cluster(7, memory=memory, disk="none")
    report = align_until(lambda pid: has_changed_code(pid, name), cluster, work, genome, command)
    lines = report["programs"][name]["lines"]
    assert lines == {"setting": "auto", "set_by": "the shipped list", "used": True}
    assert report["lines"]["fetched"] > 0


@pytest.fixture
def align_with(start_cluster, built_program, work):
    """align_with(variable) runs minimap2 until it has lines or is told why not. It gives the report
    and the standard error."""
    copy_job_program(built_program, work, "checksum_library")
    genome = write_genome(work, 6)
    _, command = minimap2(work)
    cluster = start_cluster(7, memory="24M", disk="none")

    def is_decided(_):
        jobs = cluster.call("jobs", "--json", "--dir", cluster.dir)
        return UNLISTED in jobs or CHANGED in (work / "errors").read_text()

    def align(variable):
        report = align_until(is_decided, cluster, work, genome, command, ["env", variable])
        return report, (work / "errors").read_text()

    return align


def assert_got_no_lines(report):
    assert report["lines"]["patched_loads"] == 0
    assert report["programs"]["minimap2"]["lines"]["why_not"].startswith(UNLISTED)
    assert any(UNLISTED in each and "pagelend allow-lines /" in each for each in report["advice"])


@pytest.mark.parametrize("name", ["job_checksum_library", "libz-ng.so.2"])
def test_a_preload_finds_the_code_as_it_was(align_with, work, name):
    (work / "job_checksum_library").rename(work / name)
    report, errors = align_with(f"LD_PRELOAD=./{name}")
    assert CHANGED not in errors and "the code is as it was" in errors
    assert_got_no_lines(report)


def test_a_preload_of_the_systems_is_not_listed_either(align_with):
    report, _ = align_with("LD_PRELOAD=libresolv.so.2")
    assert_got_no_lines(report)
    assert any("/libresolv." in each for each in report["advice"])


def test_a_changed_build_gets_none(align_with, work):
    (work / "minimap2").write_bytes(Path(shutil.which("minimap2")).read_bytes() + b"\0")
    (work / "minimap2").chmod(0o755)
    assert_got_no_lines(align_with(f"PATH={work}")[0])


def test_nor_are_there_lines_beside_an_auditor(align_with, work):
    source = "unsigned la_version(unsigned version) { return version; }"
    tool("gcc", "-shared", "-nostdlib", "-xc", "-", "-o", work / "libaudit.so", input=source)
    assert_got_no_lines(align_with("LD_AUDIT=./libaudit.so")[0])


def test_a_listed_preload_sees_the_jumps(align_with, program, work, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(work))
    tool(program, "allow-lines", "minimap2", work / "job_checksum_library")
    report, errors = align_with(PRELOAD)
    lines = report["programs"]["minimap2"]["lines"]
    assert lines == {"setting": "auto", "set_by": "the user's file", "used": True}
    assert CHANGED in errors
