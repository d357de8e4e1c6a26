"""A site goes from the last release to this build as the manual says, one node at a time.

`make test-upgrade` builds that release and runs these. PAGELEND_EARLIER is where it is installed.
"""

import contextlib
import errno
import functools
import hashlib
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest
from pager_kit import MIB, TIMEOUT, run
from test_package import before_installing
from test_volumes import PAGE, connect, error_of

from pagelend.cluster import wait_for
from pagelend.site import Site

NODES = range(5)
JOB_NODES = (0, 1)
MOUNT_NODE = 2
VOLUMES = {"ordinary": (0, []), "strict": (3, ["--strict"])}
VOLUME_PAGES = 1024
INDEX_BYTES = 4 * MIB + 3
JOB = Path(__file__).with_name("upgraded_job.py")


class Machines(Site):
    """Each node has an installation of its own."""

    def root(self, node):
        return self.dir / f"root{node}"

    def install(self, node, prefix):
        """As a package manager does, it renames each new file over the old one."""
        for file in filter(Path.is_file, prefix.rglob("*")):
            target = self.root(node) / "usr" / file.relative_to(prefix)
            target.parent.mkdir(parents=True, exist_ok=True)
            os.replace(shutil.copy(file, self.dir / "unpacked"), target)

    def command(self, node, verb, *words):
        return [f"{self.root(node)}/usr/bin/pagelend", *super().command(node, verb, *words)[1:]]

    def volume(self, node, verb, *words):
        program, _, *options = self.command(node, "volume")
        done = run([program, "volume", verb, *options, *words])
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def stop(self, node):
        self.daemons[node].terminate()
        assert self.daemons[node].wait(TIMEOUT) == 0

    def start_with(self, node, prefix):
        self.install(node, prefix)
        self.start(node)
        wait_for(lambda: run(self.command(node, "drain", "--undo")).returncode == 0, "a start")

    def assert_is_refused(self, node, jobs, mounts):
        def names_them():  # A mount's processes leave a moment after `umount` has returned.
            done = before_installing(self.root(node))
            assert done.returncode == 1
            return f"Jobs: {jobs}. Processes of mounts: {mounts}." in done.stderr

        wait_for(names_them, "a refusal that counts the jobs and mounts")

    def upgrade(self, node, prefix):
        self.assert_is_refused(node, jobs=0, mounts=0)
        self.call(node, "drain")
        self.stop(node)
        wait_for(lambda: before_installing(self.root(node)).returncode == 0, "the package's yes")
        self.start_with(node, prefix)


class Job:
    def __init__(self, site, node, indexes):
        self.report = site.dir / f"report{random.random()}"
        options = ["--report", self.report, "--index", site.dir.parent / "named"]
        words = [word for path, digest in indexes.items() for word in (digest, path)]
        command = site.command(node, "run", *options, "--", sys.executable, JOB, *words)
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0)

    def step(self):
        self.process.stdin.write(b"\n")
        assert self.process.stdout.readline() == b"ok\n", f"it ended with {self.process.wait()}"

    def finish(self):
        self.step()
        self.process.stdin.close()
        assert self.process.wait(TIMEOUT) == 0
        return json.loads(self.report.read_text())


class Writer:
    """Each page must have its last flushed content or a later one, on every new connection."""

    def __init__(self, uri):
        self.uri = uri
        self.allowed = [[0] for _ in range(VOLUME_PAGES)]
        self.stamps = itertools.count(1)

    @staticmethod
    def content(stamp):
        return stamp.to_bytes(8, "little") * (PAGE // 8)

    def write_and_flush(self):
        client = nbd.NBD()
        client.connect_uri(self.uri)
        data = client.pread(VOLUME_PAGES * PAGE, 0)
        for page, stamps in enumerate(self.allowed):
            found = data[page * PAGE : (page + 1) * PAGE]
            assert found in map(self.content, stamps), f"page {page} of {self.uri} is wrong"
        for _ in range(10):
            stamps = dict(zip(random.sample(range(VOLUME_PAGES), 20), self.stamps))
            for page, stamp in stamps.items():
                self.allowed[page].append(stamp)
                client.pwrite(self.content(stamp), page * PAGE)
            client.flush()
            for page, stamp in stamps.items():
                self.allowed[page] = [stamp]
        client.shutdown()
        return True

    def step(self):
        def tries():
            with contextlib.suppress(nbd.Error):
                return self.write_and_flush()

        wait_for(tries, f"{self.uri} to take writes", len(NODES) * TIMEOUT)


class Load:
    """Repeats a step in a thread."""

    def __init__(self, step):
        self.steps = 0
        self.stopping = threading.Event()
        self.future = ThreadPoolExecutor(1).submit(self.repeat, step)

    def repeat(self, step):
        while not self.stopping.is_set():
            step()
            self.steps += 1

    def stop(self):
        self.stopping.set()
        self.future.result(TIMEOUT)


def see_progress(loads):
    for load, before in [(load, load.steps) for load in loads]:
        wait_for(lambda: load.steps > before or load.future.done(), "a load to go on", TIMEOUT)
        if load.future.done():
            load.future.result()


@pytest.fixture
def releases(program):
    return Path(os.environ["PAGELEND_EARLIER"]).resolve(), program.parents[1]


@pytest.fixture
def start_site(program, work):
    """Gives a site of one release, and the digests of a sealed, a named and a plain file."""
    with contextlib.ExitStack() as cleanup:

        def start(prefix):
            site = Machines(program, work / "site", len(NODES), memory="40M", lend_when_busy=True)
            cleanup.callback(site.kill)
            for node in NODES:
                site.install(node, prefix)
                site.start(node)
            indexes = {}
            for folder in ("sealed", "named", "plain"):
                (work / folder).mkdir()
                (work / folder / "index").write_bytes(content := os.urandom(INDEX_BYTES))
                indexes[work / folder / "index"] = hashlib.md5(content).hexdigest()
            subprocess.run([prefix / "bin/pagelend", "seal", work / "sealed"], check=True)
            site.wait_until_joined()
            return site, indexes

        yield start


class Reader:
    """Reads the sealed index through a mount."""

    def __init__(self, site, indexes):
        self.source, self.target = site.dir.parent / "sealed", site.dir.parent / "mount"
        self.digest = indexes[self.source / "index"]
        self.target.mkdir(exist_ok=True)
        site.call(MOUNT_NODE, "mount", self.source, self.target)

    def step(self):
        assert hashlib.md5((self.target / "index").read_bytes()).hexdigest() == self.digest
        time.sleep(0.1)

    def finish(self):
        self.step()
        run(["umount", self.target], check=True)


@pytest.fixture
def start_load(work):
    """Whatever fails, no thread and no mount is left."""
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(run, ["umount", "--lazy", work / "mount"])

        def start(user):
            cleanup.callback((load := Load(user.step)).stopping.set)
            return load

        yield start


def assert_is_pinned_until_unpinned(site, folder):
    def of_pinned(field):
        shared = json.loads(site.call(0, "status", "--json"))["shared"]
        return sum(each[field] for each in shared if each["folder"] == str(folder))

    # `pinned_bytes` leaves out what lies on the pinning node itself.
    wait_for(lambda: of_pinned("in_memory_bytes") >= INDEX_BYTES, "the whole index", TIMEOUT)
    wait_for(lambda: of_pinned("pinned_bytes") == of_pinned("hosted_bytes") > 0, "the pin", TIMEOUT)
    site.call(1, "preload", "--unpin", folder)
    wait_for(lambda: of_pinned("pinned_bytes") == 0, "the pin to go")


@pytest.mark.parametrize("order", [NODES, NODES[::-1]], ids=["owners first", "lenders first"])
def test_a_rolling_upgrade_ends_no_job_and_loses_nothing(start_site, start_load, releases, order):
    """Each node's job or mount holds its upgrade up. Those of both releases go on side by side."""
    site, indexes = start_site(releases[0])
    site.call(4, "preload", "--pin", sealed := site.dir.parent / "sealed")
    writers = {
        name: Writer(site.volume(node, "create", *options, name, VOLUME_PAGES * PAGE))
        for name, (node, options) in VOLUMES.items()
    }
    starters = {node: functools.partial(Job, site, node, indexes) for node in JOB_NODES}
    starters[MOUNT_NODE] = functools.partial(Reader, site, indexes)
    users = {**writers, **{node: start() for node, start in starters.items()}}
    loads = {key: start_load(user) for key, user in users.items()}
    see_progress(loads.values())
    for node in order:
        if node in starters:
            jobs, mounts = (0, 2) if node == MOUNT_NODE else (1, 0)
            site.assert_is_refused(node, jobs, mounts)
            loads[node].stop()
            users[node].finish()
        site.upgrade(node, releases[1])
        if node in starters:
            users[node] = starters[node]()
            loads[node] = start_load(users[node])
        if node == order[0]:
            wait_for(lambda: "another version" in run(site.command(node, "status")).stdout, "word")
        # The strict volume waits while its witnesses are in the other cluster.
        see_progress([load for key, load in loads.items() if key != "strict"])
    site.wait_until_joined()
    see_progress(loads.values())
    for load in loads.values():
        load.stop()
    for node in starters:
        users[node].finish()
    assert Job(site, 0, indexes).finish()["faults"]["remote"] > 0
    for name, (node, _) in VOLUMES.items():
        writers[name].write_and_flush()
        wait_for(lambda: json.loads(site.volume(node, "list", "--json"))[0]["state"] == "ok", "ok")
    assert_is_pinned_until_unpinned(site, sealed)


def test_a_job_outlasts_an_upgrade_that_has_skipped_the_manual(start_site, releases):
    site, indexes = start_site(releases[0])
    job = Job(site, 0, indexes)
    job.step()
    site.stop(0)
    site.assert_is_refused(0, jobs=1, mounts=0)
    site.install(0, releases[1])
    refused = run(site.command(0, "node"))
    assert refused.returncode == 1 and "jobs of another release are waiting" in refused.stderr
    site.start_with(0, releases[0])
    assert job.finish()["takeovers"] == 1


def test_so_does_a_mount(start_site, start_load, releases):
    site, indexes = start_site(releases[0])
    load = start_load(reader := Reader(site, indexes))
    see_progress([load])
    site.stop(MOUNT_NODE)
    site.start_with(MOUNT_NODE, releases[1])
    load.stop()
    os.posix_fadvise(file := os.open(reader.target / "index", 0), 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(file)
    reader.finish()


def leave_writes_unsaved(start_site, releases):
    """The volume is strict, and cannot be saved once its witnesses have gone ahead."""
    site, _ = start_site(releases[0])
    client = nbd.NBD()
    client.connect_uri(uri := site.volume(0, "create", "--strict", "v", "1M"))
    for node in NODES[1:]:
        site.upgrade(node, releases[1])
    client.pwrite(b"one", 0)
    wait_for(lambda: not list(site.dir.glob("run0/unsaved/*")), "a commit")
    client.pwrite(b"two", PAGE)
    client.pwrite(b"three", 2 * PAGE)
    site.stop(0)
    assert list(site.dir.glob("store0/*.unsaved"))
    return site, uri


def test_writes_that_the_earlier_daemon_left_unsaved_are_saved(start_site, releases):
    site, uri = leave_writes_unsaved(start_site, releases)
    site.start_with(0, releases[1])
    with connect(uri) as client:
        client.flush()
        assert client.pread(3, 0) + client.pread(3, PAGE) == b"onetwo"


def test_no_flush_confirms_them_if_their_file_was_cut_and_run_dir_is_gone(start_site, releases):
    site, uri = leave_writes_unsaved(start_site, releases)
    shutil.rmtree(site.dir / "run0")
    (file,) = site.dir.glob("store0/*.unsaved")
    os.truncate(file, file.stat().st_size - 1)
    site.start_with(0, releases[1])
    with connect(uri) as client:
        assert error_of(client.flush) == errno.EIO


def test_the_earlier_release_leaves_a_volume_of_this_one_alone(start_site, releases):
    site, _ = start_site(releases[1])
    writer = Writer(site.volume(0, "create", "v", VOLUME_PAGES * PAGE))
    writer.write_and_flush()
    site.stop(0)
    site.start_with(0, releases[0])
    assert "format version 3" in site.volume(0, "list")
    site.stop(0)
    site.start_with(0, releases[1])
    writer.write_and_flush()
