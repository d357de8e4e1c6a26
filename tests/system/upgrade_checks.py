"""A site goes from the last release to this build and back, one node at a time and under load.

`make test-upgrade` builds that release and runs these. PAGELEND_EARLIER is where it is installed.
"""

import contextlib
import hashlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest
from pager_kit import MIB, TIMEOUT, run, run_briefly, start_job
from test_doorbell import DUMPER, SYS_MADVISE
from test_key_change import BARE, kinds_with_pages, tap  # noqa: F401
from test_shortage import JOB as WALKER
from test_volumes import PAGE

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

    def install(self, node, prefix):
        """As a package manager does, it renames each new file over the old one."""
        for file in filter(Path.is_file, prefix.rglob("*")):
            target = self.dir / f"usr{node}" / file.relative_to(prefix)
            target.parent.mkdir(parents=True, exist_ok=True)
            os.replace(shutil.copy(file, self.dir / "unpacked"), target)

    def command(self, node, verb, *words):
        return [f"{self.dir}/usr{node}/bin/pagelend", *super().command(node, verb, *words)[1:]]

    def volume(self, node, verb, *words):
        program, _, *options = self.command(node, "volume")
        done = run([program, "volume", verb, *options, *words])
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def restart(self, node, number):
        self.call(node, "drain")
        self.daemons[node].send_signal(number)
        assert self.daemons[node].wait(TIMEOUT) == (0 if number == signal.SIGTERM else -number)
        self.start(node)
        self.wait_until_joined()


class Job:
    def __init__(self, site, node, indexes):
        self.report = site.dir / f"report{random.random()}"
        options = ["--report", self.report, "--index", site.dir.parent / "named"]
        words = [word for path, digest in indexes.items() for word in (digest, path)]
        command = site.command(node, "run", *options, "--", sys.executable, JOB, *words)
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0)

    def tries_a_round(self):
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(b"\n")
        return self.process.stdout.readline() == b"ok\n"

    def step(self):
        assert self.tries_a_round(), f"a job ended with {self.process.wait()}"

    def finish(self):
        self.step()
        self.process.stdin.close()
        assert self.process.wait(TIMEOUT) == 0
        report = json.loads(self.report.read_text())
        assert report["faults"]["remote"] > 0
        return report["takeovers"]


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

        wait_for(tries, f"{self.uri} to take writes", TIMEOUT)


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


@contextlib.contextmanager
def other_loads(site, indexes, work):
    """A pin, a mount's reader and volumes' writers, which all go on through every restart."""

    def read_the_mount():
        digest = hashlib.md5((work / "mount/index").read_bytes()).hexdigest()
        assert digest == indexes[work / "sealed/index"]
        time.sleep(0.1)

    def of_pinned(field):
        shared = json.loads(site.call(0, "status", "--json"))["shared"]
        return sum(each[field] for each in shared if each["folder"].endswith("sealed"))

    site.call(4, "preload", "--pin", work / "sealed")
    writers = [
        Writer(site.volume(node, "create", *options, name, VOLUME_PAGES * PAGE))
        for name, (node, options) in VOLUMES.items()
    ]
    (work / "mount").mkdir()
    site.call(MOUNT_NODE, "mount", work / "sealed", work / "mount")
    loads = [Load(read_the_mount), *(Load(writer.step) for writer in writers)]
    try:
        yield loads
        for load in loads:
            load.stop()
    finally:
        for load in loads:
            load.stopping.set()
        run(["umount", "--lazy", work / "mount"])
    for writer in writers:
        writer.write_and_flush()
    for node, _ in VOLUMES.values():
        wait_for(lambda: json.loads(site.volume(node, "list", "--json"))[0]["state"] == "ok", "ok")
    # `pinned_bytes` leaves out what lies on the pinning node itself.
    wait_for(lambda: of_pinned("in_memory_bytes") >= INDEX_BYTES, "the whole index", TIMEOUT)
    wait_for(lambda: of_pinned("pinned_bytes") == of_pinned("hosted_bytes"), "the pin", TIMEOUT)
    site.call(1, "preload", "--unpin", work / "sealed")
    wait_for(lambda: of_pinned("pinned_bytes") == 0, "the pin to go")


@pytest.mark.parametrize("order", [NODES, NODES[::-1]], ids=["owners first", "lenders first"])
def test_a_rolling_upgrade_ends_no_job_and_loses_nothing(start_site, releases, work, order):
    """Jobs start before the package is replaced, between that and the restart, and afterwards."""
    earlier, present = releases
    site, indexes = start_site(earlier)
    with other_loads(site, indexes, work) as loads:
        jobs = [Job(site, node, indexes) for node in JOB_NODES]
        running = [Load(job.step) for job in jobs]
        see_progress(loads + running)
        for node in NODES:
            site.install(node, present)
        jobs.append(Job(site, JOB_NODES[0], indexes))
        running.append(Load(jobs[-1].step))
        for node in order:
            see_progress(loads + running)
            site.restart(node, signal.SIGTERM)
        assert Job(site, JOB_NODES[1], indexes).finish() == 0
        for load in running:
            load.stop()
        assert [job.finish() for job in jobs] == [1] * len(jobs)


def test_going_back_once_a_nodes_jobs_have_finished_loses_nothing(start_site, releases, work):
    earlier, present = releases
    site, indexes = start_site(present)
    with other_loads(site, indexes, work) as loads:
        jobs = {node: Job(site, node, indexes) for node in JOB_NODES}
        running = {node: Load(job.step) for node, job in jobs.items()}
        for node in NODES:
            see_progress([*loads, *running.values()])
            if node in jobs:
                running[node].stop()
                jobs[node].finish()
            site.install(node, earlier)
            site.restart(node, signal.SIGTERM)
            if node in jobs:
                jobs[node] = Job(site, node, indexes)
                running[node] = Load(jobs[node].step)
        for node, job in jobs.items():
            running[node].stop()
            job.finish()


def test_a_job_that_is_left_running_on_the_way_back_gets_no_wrong_byte(start_site, releases, capfd):
    earlier, present = releases
    site, indexes = start_site(present)
    job = Job(site, 0, indexes)
    job.step()
    for node in NODES[::-1]:  # So its pages are on its own disk alone.
        site.install(node, earlier)
        site.restart(node, signal.SIGTERM)
    goes_on = job.tries_a_round()
    job.process.stdin.close()
    assert job.process.wait(TIMEOUT) == (0 if goes_on else 125)
    assert "wrong bytes" not in capfd.readouterr().err


@pytest.fixture
def start_earlier(program, work, releases):
    """start_earlier(nodes, **settings) gives a running site of the last release."""
    with contextlib.ExitStack() as cleanup:

        def start(nodes, **settings):
            site = Machines(program, work / "site", nodes, restart_wait="5m", **settings)
            cleanup.callback(site.kill)
            for node in range(nodes):
                site.install(node, releases[0])
                site.start(node)
            site.wait_until_joined()
            return site

        yield start


def stop_daemon(site, node):
    site.daemons[node].terminate()
    assert site.daemons[node].wait(TIMEOUT) == 0


def start_present(site, node, releases):
    site.install(node, releases[1])
    site.start(node)
    site.wait_until_joined()


FORKS = """
import os, sys
heap = b"x" * (100 << 20)
for _ in range(3):
    if os.fork() == 0:
        os._exit(len(sys.stdin.read()))
print("ready", 0, flush=True)
sys.exit([os.wait()[1] for _ in range(3)] != [0] * 3)
"""


@pytest.mark.open_bug("restart-unshares-forked-heap", "it is charged for each worker")
def test_a_forked_heap_that_fits_is_charged_once_after_the_upgrade(start_earlier, releases, work):
    site = start_earlier(1, memory="256M")
    command = site.command(0, "run", "--report", work / "report", "--", sys.executable, "-c", FORKS)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() == b"ready 0\n"
        stop_daemon(site, 0)
        start_present(site, 0, releases)
        time.sleep(1)  # The node reviews each process ten times a second.
    assert job.returncode == 0
    peak = json.loads((work / "report").read_text())["peak_resident_bytes"]
    assert peak < 200 * MIB, "it is charged for each worker"


@pytest.mark.open_bug("restart-makes-job-the-oldest", "the younger has the turn", race=True)
def test_a_job_keeps_its_place_in_the_queue_through_the_upgrade(start_earlier, releases):
    def lent():
        return [node.get("lent_bytes", 0) >> 20 for node in site.nodes()[:2]]

    def await_epochs(count):
        goal = site.nodes()[0]["epoch"] + count
        wait_for(lambda: site.nodes()[0]["epoch"] >= goal, "some epochs", TIMEOUT)

    site = start_earlier(3)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with contextlib.ExitStack() as stack:
        commands = (site.job(node, [sys.executable, "-c", WALKER]) for node in (0, 1))
        jobs = []
        for command in commands:
            await_epochs(3)
            jobs.append(stack.enter_context(subprocess.Popen(command, **pipes)))
            jobs[-1].stdout.readline()
        for job in jobs:
            job.stdin.write(b"\n")
        wait_for(lambda: (now := lent())[0] >= 16 and now[1] == 0, "the older's turn", TIMEOUT)
        stop_daemon(site, 1)
        start_present(site, 1, releases)
        await_epochs(12)
        older, younger = lent()
    assert [job.returncode for job in jobs] == [0, 0]
    assert older > younger, "the younger has the turn"


@pytest.mark.open_bug(
    "old-agent-dumped-after-upgrade", "the dumper hangs|it was ended: .*pagelend", race=True
)
def test_a_job_that_was_stopped_in_a_call_is_dumped_after_the_upgrade(
    start_earlier, releases, scenarios
):
    site = start_earlier(1, memory="16M")
    job, pid = start_job(site, [scenarios, "wait_and_map_more"])
    stop_daemon(site, 0)
    print(file=job.stdin, flush=True)
    call, status = Path(f"/proc/{pid}/syscall"), Path(f"/proc/{pid}/status")
    wait_for(lambda: call.read_text().startswith(SYS_MADVISE), "the doorbell's discard", TIMEOUT)
    os.kill(pid, signal.SIGSTOP)
    try:
        start_present(site, 0, releases)
        wait_for(lambda: "(stopped)" in status.read_text(), "the stop", TIMEOUT)
        code, sevens = run_briefly([sys.executable, "-c", DUMPER, str(pid)])
    except subprocess.TimeoutExpired:
        pytest.fail("the dumper hangs")
    finally:
        os.kill(pid, signal.SIGCONT)
        output, errors = job.communicate(timeout=TIMEOUT)
    assert code == 0 and int(sevens) >= 32 * MIB
    assert job.returncode != 125, f"it was ended: {errors}"
    assert (job.returncode, output) == (0, "passed\n")


@pytest.mark.open_bug("leaked-key-opens-indexes", "pages travel under the old key alone")
def test_a_changed_key_covers_the_pages_of_earlier_nodes(tap, start_site, releases):  # noqa: F811
    earlier, present = releases
    site, indexes = start_site(earlier)
    site.install(0, present)
    site.restart(0, signal.SIGTERM)
    for step in ("add", "use", "drop"):
        run([site.program, "keygen", "--step", step, site.key], check=True)
        for node in NODES:
            site.call(node, "reload")
    kinds_with_pages(tap)
    site.call(0, "preload", next(iter(indexes)))
    assert (kinds := kinds_with_pages(tap))
    assert BARE not in kinds, "pages travel under the old key alone"
