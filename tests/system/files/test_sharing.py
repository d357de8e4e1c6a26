"""Sealed files: nodes share them, and no job ever gets bytes that its file does not hold."""

import hashlib
import json
import mmap
import os
import random
import shutil
import subprocess
import sys

import pytest
from pager_kit import run_job

from pagelend.cluster import wait_for

SIZE = 24 * 2**20 + 1234

MAP_AND_HASH = """
import hashlib, mmap, sys
with open(sys.argv[1], "rb") as file:
    print(hashlib.sha256(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).hexdigest())
"""

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")


def digest(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def seal_of(path):
    return path.with_name(f".{path.name}.pagelend-seal")


def write_index(path, seed, size=SIZE):
    path.write_bytes(random.Random(seed).randbytes(size))
    return path


def overwrite(path, offset, data):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


def shared(cluster, field):
    return sum(index[field] for node in cluster.nodes() for index in node.get("shared", ()))


def read_on(cluster, node, path, **user):
    """Hashes the file in a job, checks the result, and returns the shared pages that it fetched."""
    before = cluster.nodes()[node]["directory"]["arrived"]
    command = cluster.job(node, [sys.executable, "-c", MAP_AND_HASH, path])
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, **user)
    assert done.returncode == 0, done.stderr
    assert done.stdout.strip() == digest(path)
    return cluster.nodes()[node]["directory"]["arrived"] - before


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(6, memory="24M", disk="nvme", always_borrow=True)


@pytest.fixture
def index(cluster, work):
    """A sealed file, all of which is in the cluster's memory."""
    path = write_index(work / "index", 1)
    cluster.call("seal", path)
    read_on(cluster, 0, path)
    wait_for(lambda: read_on(cluster, 0, path) and shared(cluster, "in_memory_bytes") >= SIZE, "it")
    return path


def test_a_copy_under_another_path_is_the_same_index(cluster, index, work):
    (work / "elsewhere").mkdir()
    copy = shutil.copy(index, work / "elsewhere" / "copy")
    cluster.call("seal", work / "elsewhere")
    loaded = sum(node["directory"]["loaded"] for node in cluster.nodes())
    assert read_on(cluster, 1, copy) > SIZE / 8192 / 2
    nodes = cluster.nodes()
    assert len({each["id"] for node in nodes for each in node["shared"]}) == 1
    assert sum(node["directory"]["loaded"] for node in nodes) < 1.5 * loaded


def rebuild(path):
    write_index(path, 2)


def replace(path):
    write_index(path.with_name("new"), 2).rename(path)


def truncate(path):
    os.truncate(path, SIZE - 2**18)


def edit(path):
    overwrite(path, SIZE // 2, b"edited")


def edit_through_a_mapping(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[SIZE // 2] ^= 1


@pytest.mark.parametrize("change", [rebuild, replace, truncate, edit, edit_through_a_mapping])
def test_a_changed_file_is_never_served_from_old_copies(cluster, index, change):
    old, times = digest(index), index.stat()
    change(index)
    os.utime(index, ns=(times.st_atime_ns, times.st_mtime_ns))
    assert digest(index) != old
    assert read_on(cluster, 1, index) == 0
    cluster.call("seal", index)
    read_on(cluster, 0, index)
    assert read_on(cluster, 1, index) > 0


def test_a_damaged_seal_costs_only_the_sharing(cluster, work):
    path = write_index(work / "index", 1)
    for offset in (0, 20, 60, 100, 5000):
        cluster.call("seal", path)
        overwrite(seal_of(path), offset, b"damage")
        read_on(cluster, 0, path)
    assert "damaged seal" in cluster.log(0)


@pytest.mark.parametrize("seal", ["none", "damaged", "good"])
def test_wrong_bits_at_a_files_first_read_end_the_job(start_cluster, work, seal):
    cluster = start_cluster(1, memory="64M", disk="none")
    path = write_index(work / "index", 1, 3 * SIZE)
    cluster.indexes = [path] * (seal == "none")
    if seal != "none":
        cluster.call("seal", path)
    if seal == "damaged":
        overwrite(seal_of(path), 3000, bytes(seal_of(path).stat().st_size - 3000))
    cluster.fault(0, corrupt_reads=True)
    command = cluster.job(0, [sys.executable, "-c", MAP_AND_HASH, path])
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (done.returncode, done.stdout) == (125, "") and "other bytes" in done.stderr
    assert ("damaged seal" in cluster.log(0)) == (seal == "damaged")
    cluster.fault(0)
    read_on(cluster, 0, path)


def test_a_file_that_differs_from_its_seal_ends_the_job_and_reaches_nobody(cluster, work):
    """One file's header on another's digests is what silent damage looks like."""
    good, bad = write_index(work / "good", 1), write_index(work / "bad", 2)
    cluster.call("seal", good, bad)
    seal_of(bad).write_bytes(seal_of(bad).read_bytes()[:48] + seal_of(good).read_bytes()[48:])
    command = cluster.job(0, [sys.executable, "-c", MAP_AND_HASH, bad])
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.returncode != 0 and done.stdout == "" and "pagelend:" in done.stderr
    assert shared(cluster, "hosted_bytes") == 0
    read_on(cluster, 1, good)


@needs_root
def test_roots_seal_serves_a_user_who_cannot_write_the_file(cluster, index, ordinary_user):
    assert read_on(cluster, 1, index, **ordinary_user) > 0


@needs_root
def test_a_users_seal_serves_that_user_alone(cluster, program, work, ordinary_user):
    path = write_index(work / "own", 3)
    os.chown(path, ordinary_user["user"], -1)
    subprocess.run([program, "seal", path], check=True, **ordinary_user)
    read_on(cluster, 0, path, **ordinary_user)
    assert read_on(cluster, 1, path, **ordinary_user) > 0
    assert read_on(cluster, 2, path) == 0


@needs_root
def test_a_forged_seal_neither_gets_nor_spoils_a_private_index(
    cluster, program, index, work, ordinary_user
):
    secret_seal = seal_of(index).read_bytes()
    index.chmod(0o600)
    cluster.call("seal", index)
    assert seal_of(index).stat().st_mode & 0o077 == 0

    decoy = write_index(work / "decoy", 4)
    os.chown(decoy, ordinary_user["user"], -1)
    subprocess.run([program, "seal", decoy], check=True, **ordinary_user)
    overwrite(seal_of(decoy), 48, secret_seal[48:])
    for path in (index, decoy):
        command = cluster.job(1, [sys.executable, "-c", MAP_AND_HASH, path])
        done = subprocess.run(command, capture_output=True, timeout=120, **ordinary_user)
        assert done.returncode != 0 and done.stdout == b""
    assert cluster.nodes()[1]["directory"]["arrived"] == 0

    seal_of(decoy).unlink()
    os.link(seal_of(index), seal_of(decoy))
    assert read_on(cluster, 1, decoy, **ordinary_user) == 0
    assert read_on(cluster, 2, index) > 0


def test_holders_may_die_pause_and_be_cut_off(cluster, index):
    cluster.kill(2)
    cluster.pause(3)
    cluster.partition([4])
    read_on(cluster, 0, index)
    cluster.restart(2)
    cluster.resume(3)
    cluster.heal()
    read_on(cluster, 1, index)

    def tidy():
        copies = shared(cluster, "hosted_bytes") - shared(cluster, "popular_copy_bytes")
        dead = sum(node["directory"]["dead_holders_named"] for node in cluster.nodes())
        return copies == shared(cluster, "in_memory_bytes") > 0 and dead == 0

    wait_for(tidy, "surplus copies and dead entries to go")


def test_the_report_says_when_sealing_would_have_helped(cluster, work):
    path = write_index(work / "unsealed", 1)
    command = cluster.job(0, [sys.executable, "-c", MAP_AND_HASH, path], work / "report")
    subprocess.run(command, check=True, timeout=120, stdout=subprocess.DEVNULL)
    notes = json.dumps(json.loads((work / "report").read_text()))
    assert "unsealed" in notes and "seal" in notes.replace("unsealed", "")


def test_a_node_that_lends_nothing_does_not_advise_sealing_a_sealed_file(start_cluster, work):
    cluster = start_cluster(1, memory="16M", disk="none", lend="off")
    path = write_index(work / "sealed", 1)
    cluster.call("seal", path)
    done, report = run_job(cluster, work, [sys.executable, "-c", MAP_AND_HASH, path])
    assert done.returncode == 0 and report["faults"]["disk"] * 8192 > path.stat().st_size / 2
    assert report["notes"] == []


def test_seal_reports_each_bad_argument_and_does_the_rest(program, work):
    good = write_index(work / "good", 1)
    (work / "empty").touch()
    os.mkfifo(work / "pipe")
    with open(write_index(work / "busy", 2), "ab"):
        names = ["missing", "empty", "pipe", "busy", "good"]
        done = subprocess.run([program, "seal", *names], cwd=work, capture_output=True, text=True)
    assert done.returncode == 1
    assert [line.split()[3] for line in done.stderr.splitlines()] == [f"{n}:" for n in names[:-1]]
    assert list(work.glob(".*")) == [seal_of(good)]
