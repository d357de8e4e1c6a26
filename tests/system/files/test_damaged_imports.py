"""A job keeps what it has read of an index, whatever the disk does to the file later."""

import json
import os
import re
import subprocess

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, run
from reads_kit import uncache

from pagelend.cluster import wait_for

LENDERS = range(2, 9)


@pytest.fixture
def disk(work):
    """A file system whose blocks are the file `image`."""
    folder = work / "disk"
    folder.mkdir()
    assert run(["mkfs.ext4", "-q", "-b", 4096, work / "image", "160M"]).returncode == 0
    if run(["mount", "-o", "loop", work / "image", folder]).returncode != 0:
        pytest.skip("this machine lets nobody mount an image")
    yield folder
    subprocess.run(["umount", "--lazy", folder], check=True)


def damage(image, file):
    """Zeroes one block of each MiB, below the file system."""
    extents = re.findall(r"\d+: +(\d+)\.\. *(\d+): +\d+:", run(["filefrag", "-v", file]).stdout)
    with open(image, "r+b") as blocks:
        for first, last in extents:
            for block in range(int(first), int(last), MIB // 4096):
                os.pwrite(blocks.fileno(), bytes(4096), block * 4096)
    uncache(file)
    assert bytes(4096) in file.read_bytes()


def test_lines_bring_no_later_damage_into_the_heap(disk, start_cluster, built_program, work):
    program = copy_job_program(built_program, work, "probers")
    assert run([program, "makes_the_table"], cwd=disk).returncode == 0
    index = (disk / "table").rename(disk / "index")
    uncache(index)
    cluster = start_cluster(9, memory="32M", disk="none", always_borrow=True)

    def start(node):
        words = [program, "probes_a_file_that_it_has_read_when_told"]
        command = cluster.job(node, words, work / f"report{node}")
        command[2:2] = ["--index", index, "--lines", "always"]
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        return subprocess.Popen(command, cwd=disk, text=True, **pipes)

    def is_imported():
        for job in jobs:
            print("scan", file=job.stdin, flush=True)
        assert all(job.stdout.readline() == "\n" for job in jobs)
        node = cluster.nodes()[0]
        return node["directory"]["arrived"] > 8000 and node["lent_bytes"] < 8 * MIB

    def is_loaded():
        return run([cluster.program, "preload", *cluster.target(2), index]).returncode == 0

    wait_for(is_loaded, "the index to be loaded", TIMEOUT)
    jobs = [start(0), start(1)]
    assert all(job.stdout.readline() for job in jobs)
    wait_for(is_imported, "the heap to be shared", TIMEOUT)
    jobs[1].kill()
    jobs[1].communicate()
    damage(work / "image", index)
    cluster.kill(*LENDERS)
    cluster.restart(*LENDERS)
    wait_for(is_loaded, "the index to be loaded again", TIMEOUT)
    assert jobs[0].communicate("\n", TIMEOUT) == ("passed\n", "")
    assert json.loads((work / "report0").read_text())["lines"]["fetched"] > 30_000
