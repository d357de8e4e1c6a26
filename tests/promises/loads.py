"""Keeps clients at work on a cluster's nodes, and records how each one ends."""

import contextlib
import copy
import fcntl
import itertools
import json
import os
import pwd
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from harness import proc
from pagelend.cluster import as_options, holder_of, wait_for

from .record import append

HANG_S = 120  # A client that is this late, once its node is well, hangs.
FILE_MIB = 24
VOLUME_MIB = 28
SCRIPTS = Path(__file__).parent / "clients"
# Jobs take these in turn.
VARIANTS = ({}, {"images": "off", "imports": "off"}, {}, {"scouts": "off"})
DEFAULTS = ({},)
STALL_S = 0.3
IDLE_S = 2


@dataclass(frozen=True)
class Style:
    """What a round's stamped jobs are like. Most of them get each of the options."""

    threads: tuple[int, ...] = (1, 2, 4)
    heap_mib: int = FILE_MIB
    options: tuple[str, ...] = ()
    seals: bool = True  # Without, each job names and maps its own file, and no other.
    write_percents: tuple[int, ...] = (5, 30, 60)
    seconds: tuple[float, float] = (1, 5)
    loading: float = 0.4  # The share of jobs that read the sealed file into their heap.
    loads_own: bool = False  # Half of those read their own file instead, and then rewrite it.
    maps_shared: bool = False  # Jobs of blocks map the sealed file.
    file_mib: int = 8  # Of their own file.
    always: tuple[str, ...] = ()  # Options that every job gets.
    lines: tuple[str, ...] = ()  # Each job draws one for `pagelend run --lines`.
    entry: str = ""  # The user's programs.toml.
    names: tuple[str, ...] = ()  # Each job draws one for a copy of its program.
    containers: tuple[str, ...] = ()  # Each job draws a command that starts it in one.
    plain: bool = False  # Their program makes no raw call.
    raw: bool = False  # It has one even if they map their own file.
    static: bool = False  # Their program is linked statically.
    outsider: bool = False  # Another program changes their own file, when they ask.
    stalled: str = ""  # What stands still meanwhile: the "daemon", or the whole "node".


def is_unlocked(path):
    with open(path, "ab") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def signal_all(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def is_client(pid):
    return proc.read(Path(f"/proc/{pid}/comm")).startswith("promise_")


class Jobs:
    """Runs one job at a time for each caller. Any thread may call."""

    def __init__(self, cluster, record, variants=DEFAULTS):
        self.cluster = cluster
        self.variants = itertools.cycle(variants)
        self.user = pwd.getpwuid(os.geteuid())
        self.as_user = {}
        self.prefix = []
        self.suffix = ""  # Of its programs' names.
        self.record = record
        self.client = cluster.program.parent / "promise_job"
        self.numbers = itertools.count()
        self.running = {}
        self.calm = threading.Event()  # The time of faults is over.
        self.stalling = []  # A lock for each who may stall a node until then.
        record.jobs.chmod(0o777)

    def of(self, user, prefix=(), static=False):
        """The same, for jobs that `user` runs, through the command `prefix`."""
        jobs = copy.copy(self)
        jobs.prefix = prefix
        jobs.suffix = "_static" * static
        if user:
            jobs.user = pwd.getpwnam(user)
            jobs.as_user = {"user": user, "group": jobs.user.pw_gid, "extra_groups": []}
        return jobs

    def program(self, name):
        return self.client.with_name(f"promise_{name}{self.suffix}")

    def give(self, path):
        os.chown(path, self.user.pw_uid, self.user.pw_gid)

    def stamp(self, path, mib, stamp):
        self.call(self.client, "stamp", path, mib, stamp)
        return {"path": str(path), "stamp": stamp}

    def seal(self, file):
        self.call(self.cluster.program, "seal", file["path"])
        file["sealed"] = True
        return file

    def call(self, *words):
        subprocess.run(list(map(str, words)), check=True, capture_output=True, timeout=HANG_S)

    def options(self, lines):
        chosen = {"lines": lines} | next(self.variants)
        return {name: value for name, value in chosen.items() if value}

    def run(self, node, command, answer=None, lines=None, index=None, **facts):
        """`answer` gives the digest of the output, from the job's folder."""
        with tempfile.TemporaryDirectory(dir=self.record.folder) as name:
            folder = Path(name)
            self.give(folder)
            report = folder / "report.json"
            began = time.monotonic()
            with open(folder / "log", "w") as log:
                options = self.options(lines)
                paged = self.cluster.job(node, command, report)
                at = paged.index("run") + 1  # A real node's job starts with its namespace.
                paged[at:at] = as_options(options | ({"index": index} if index else {}))
                paged[:0] = self.prefix
                job = subprocess.Popen(paged, cwd=folder, stdout=log, stderr=log, **self.as_user)
            ended = threading.Event()
            self.running[ended] = (node, job.pid)
            try:
                status = job.wait(2 * HANG_S)
                if "number" in facts:
                    accesses = self.record.jobs / str(facts["number"])
                    wait_for(lambda: is_unlocked(accesses), "the job's last process", HANG_S)
            except (subprocess.TimeoutExpired, TimeoutError):
                job.kill()
                job.wait()
                status = "hung"
            del self.running[ended]
            ended.set()
            if answer and status == 0:
                facts["digest"] = answer(folder)
            self.record.note(
                "job",
                node=node,
                pid=job.pid,
                uid=self.user.pw_uid,
                began=began,
                command=list(map(str, command)),
                options=options,
                index=index,
                lines=options.get("lines"),
                status=status,
                said=(folder / "log").read_text(errors="replace")[-2000:],
                report=json.loads(report.exists() and report.read_text() or "{}"),
                **facts,
            )
            return status

    def run_stamped(
        self,
        node,
        *options,
        load=None,
        maps=(),
        fits=False,
        lines=None,
        container="",
        plain=False,
        name=None,
        index=None,
    ):
        number = next(self.numbers)
        # A program with a raw fork gets no lines.
        is_plain = plain or "--probe" in options
        client = self.program("poker" if is_plain else "job")
        if name:
            (folder := self.record.folder / f"program{number}").mkdir()
            client = shutil.copy(client, folder / name)
        command = [*container.split(), client, "run", "--record", self.record.jobs / str(number)]
        command += options
        command += ["--load", load["path"]] if load else []
        command += [word for file in maps for word in ("--map", file["path"])]
        stamps = [file["stamp"] if file else 0 for file in (load, *maps)]
        facts = {"number": number, "stamps": stamps, "fits": fits, "container": container}
        facts["sealed"] = ["sealed" in file for file in maps]
        return self.run(node, command, lines=lines, index=index, **facts)

    def run_table(self, node, draw, style):
        number, stamp = next(self.numbers), draw.getrandbits(62) + 1
        command = [self.program("table"), "--record"]
        command += [self.record.jobs / str(number), "--seed", draw.getrandbits(62)]
        command += ["--stamp", stamp, "--seconds", draw.uniform(3, 8)]
        if "--items" in style.always:
            command += [*style.always, *(each for each in style.options if draw.random() < 0.5)]
            command += ["--threads", draw.choice(style.threads), "--heap-mib", style.heap_mib]
            command += ["--write-percent", draw.choice(style.write_percents)]
        lines = draw.choice(style.lines) if style.lines else None
        if style.entry:
            lines = "always"  # An entry gives lines only to a listed build.
        container = draw.choice(style.containers) if style.containers else ""
        facts = {"number": number, "stamps": [stamp], "container": container}
        return self.run(node, [*container.split(), *command], lines=lines, **facts)

    def run_blocks(self, node, *options, file=None):
        number = next(self.numbers)
        command = [self.program("blocks"), "--record"]
        command += [self.record.jobs / str(number), *options]
        command += ["--map", file["path"]] if file else []
        return self.run(node, command, number=number, stamps=[0, file["stamp"] if file else 0])

    def run_drawn_blocks(self, node, draw, style, shared):
        options = ["--seed", draw.getrandbits(62), "--threads", draw.choice(style.threads)]
        options += ["--write-percent", draw.choice(style.write_percents)]
        options += ["--seconds", draw.uniform(*style.seconds), "--heap-mib", style.heap_mib]
        options += [*style.always, *(each for each in style.options if draw.random() < 0.5)]
        return self.run_blocks(node, *options, file=shared if style.maps_shared else None)

    def run_meddler(self, node, file, draw):
        meddler = self.program("meddler")
        command = [meddler, draw.getrandbits(62), file["path"]]
        return self.run(node, command, lines="always", meddles=True)

    def run_genomics(self, node, job, lines=None):
        command = job.command(job.index())
        named = str(job.index()) if job.naming(job.index()) else None
        return self.run(node, command, job.digest, lines, named, plain_digest=job.plain().digest)

    def end_stalls(self):
        self.calm.set()
        for lock in self.stalling:
            with lock:
                pass

    def on(self, node):
        """An event for each of the node's jobs, set when all of its processes have gone."""
        return [job for job, (where, _) in list(self.running.items()) if where == node]

    def pids_on(self, node):
        return [pid for where, pid in list(self.running.values()) if where == node]

    def processes_on(self, node):
        """Those of each job's program, without pagelend's own. The oldest job comes first."""
        return [list(filter(is_client, proc.family(pid))) for pid in self.pids_on(node)]


class StampedJobs:
    """One node's jobs. They use a sealed file that all nodes share, and a file of their own that
    is rewritten in place between jobs, with its size and time kept, and at times an old seal.
    A job that maps its file without a seal names it, unless it changes it."""

    def __init__(self, jobs, number, node, shared, seed, style):
        self.jobs = jobs
        self.node = node
        self.shared = shared
        self.style = style
        self.draw = random.Random(f"{seed}/jobs/{number}")
        self.path = Path(shared["path"]).with_name(f"file{number}")
        self.stalling = threading.Lock()
        jobs.stalling.append(self.stalling)

    def rewrite(self):
        mib = FILE_MIB if self.style.loads_own else self.style.file_mib
        own = self.jobs.stamp(self.path, mib, self.draw.getrandbits(62) + 1)
        self.jobs.give(self.path)
        os.utime(self.path, (1_000_000_000, 1_000_000_000))
        return self.jobs.seal(own) if self.draw.random() < 0.5 and self.style.seals else own

    def __call__(self):
        draw, style = self.draw, self.style
        options = ["--seed", draw.getrandbits(62), "--threads", draw.choice(style.threads)]
        options += ["--write-percent", draw.choice(style.write_percents)]
        options += ["--seconds", draw.uniform(*style.seconds)]
        options += ["--heap-mib", style.heap_mib, *(["--reshape"] if draw.random() < 0.7 else [])]
        load = self.shared if draw.random() < style.loading and style.heap_mib == FILE_MIB else None
        own = self.rewrite()
        maps = draw.sample([self.shared, own], draw.randrange(3)) if style.seals else [own]
        if style.stalled:
            maps = [own]
        if style.loads_own:
            load, maps = load and draw.choice((load, own)), []
        # A mapped index must not change. So its job leaves it alone, or else its seal is outdated.
        is_changed = "--truncate" in (*style.always, *style.options) or style.outsider
        if is_changed:
            os.utime(self.path, (1_000_000_000, 1_000_000_000))
            own.pop("sealed", None)
        if is_changed or own not in maps:
            options += ["--rewrite", self.path]
        options += [option for option in style.options if draw.random() < 0.8]
        options += style.always
        lines = draw.choice(style.lines) if style.lines else None
        container = draw.choice(style.containers) if style.containers else ""
        needs_raw_calls = style.raw or "--orphan" in options
        plain = style.plain or (own in maps and not needs_raw_calls)
        ways = {"lines": lines, "container": container, "plain": plain}
        ways["name"] = draw.choice(style.names) if style.names else None
        ways["index"] = own["path"] if own in maps and not (is_changed or "sealed" in own) else None
        with self.outsider() if style.outsider else contextlib.nullcontext(()) as asks:
            return self.jobs.run_stamped(self.node, *options, *asks, load=load, maps=maps, **ways)

    @contextlib.contextmanager
    def outsider(self):
        """Gives the options by which a job has this process change its file."""
        path = self.path.with_suffix(".sock")
        with socket.create_server(str(path), family=socket.AF_UNIX) as server:
            thread = in_thread(self.jobs.record, self.change_on_request, server)
            yield "--outsider", path
            server.shutdown(socket.SHUT_RD)
            thread.join()
        path.unlink()

    def change_on_request(self, server):
        while True:
            try:
                job, _ = server.accept()
            except OSError:  # It has been shut down.
                return
            with job:
                if request := job.recv(8):
                    with self.stall():
                        self.change(*struct.unpack("Q", request))
                        job.close()

    def change(self, stamp):
        if stamp:
            self.jobs.stamp(self.path, self.style.file_mib, stamp)
            os.utime(self.path, (1_000_000_000, 1_000_000_000))
        else:
            os.close(os.open(self.path, os.O_RDONLY | os.O_TRUNC))
        self.jobs.record.note("change")

    @contextlib.contextmanager
    def stall(self):
        """The job goes on first, and its daemon and holder a moment later."""
        with self.stalling:
            if not self.style.stalled or self.jobs.calm.is_set():
                yield
                return
            began, daemon = time.monotonic(), self.jobs.cluster.daemon(self.node)
            node, job = [daemon], []
            if self.style.stalled == "node":
                node.append(wait_for(lambda: holder_of(daemon), "a holder"))
                job = [each for pid in self.jobs.pids_on(self.node) for each in proc.family(pid)]
            try:
                signal_all(node + job, signal.SIGSTOP)
                yield
            finally:
                signal_all(job, signal.SIGCONT)
                time.sleep(STALL_S)
                signal_all(node, signal.SIGCONT)
                self.jobs.record.note("part", kind="pause", nodes=[self.node], began=began)


def repeat(job, stop):
    """Runs job() until `stop` is set, and then once more, so that one job meets no fault."""
    while not stop.is_set():
        if job() != 0:
            time.sleep(0.2)
    job()


class Volume:
    """A node's volume and its client, which ends when the node does."""

    def __init__(self, cluster, record, node, seed, leaving, strict):
        self.cluster = cluster
        self.node = node
        self.record = record
        self.log = record.volumes / str(node)
        self.file = cluster.store_dir(node) / "checked.volume"
        self.copy = cluster.dir / f"copy{node}"
        self.first_ids = itertools.count((seed % 1000 + 1) << 40, 1 << 28)
        self.uri = None
        self.client = None
        self.leaving = leaving
        self.strict = strict
        self.restored = False
        self.replaced = False
        self.seconds = 3600  # Of work, for the next client.

    def connect(self):
        self.uri = self.uri or self.create()
        if self.restored:
            self.offer()
        if self.restored or self.replaced:
            wait_for(self.accept_loss, "a strict volume's witnesses", HANG_S)
            self.restored = self.replaced = False
        if self.strict:
            wait_for(self.knock, "a strict volume's witnesses", HANG_S)
        script = SCRIPTS / "volume.py"
        words = [sys.executable, script, self.uri, self.log, next(self.first_ids), self.seconds]
        self.client = subprocess.Popen(list(map(str, [*words, self.leaving])))

    def create(self):
        size = f"{VOLUME_MIB}M"
        if not self.strict:
            return self.cluster.create_volume(self.node, "checked", size)
        words = [*self.cluster.target(self.node), "--strict", "checked", size]
        return self.cluster.call("volume", "create", *words).strip()

    def accept_loss(self):
        try:
            self.cluster.call("volume", "accept-loss", *self.cluster.target(self.node), "checked")
        except RuntimeError as error:
            if self.strict and "is waiting" in str(error):
                return False
            raise
        return True

    def state(self):
        listed = self.cluster.call("volume", "list", *self.cluster.target(self.node), "--json")
        return json.loads(listed)[0]["state"]

    def offer(self):
        served = self.knock()
        append(self.log, disk="offer", served=served)
        return served

    def knock(self):
        """Makes the node open the volume, and tells whether it could."""
        command = ["nbdinfo", "--size", self.uri]
        return subprocess.run(command, capture_output=True, timeout=HANG_S).returncode == 0

    def wait(self):
        try:
            self.client.wait(HANG_S)
        except subprocess.TimeoutExpired:
            self.client.kill()
            self.record.note("hang", what=f"the client of node {self.node}'s volume")

    def wait_for_work(self):
        """A client first reads all of the volume. It has four requests under way at most, so the
        fifth write with FUA shows that one has been answered."""
        with open(self.log, "a+b") as log:
            text = bytearray()

            def has_worked():
                text.extend(log.read())
                saves = re.findall(rb'"op": "write".*"fua": true', text)
                return len(saves) >= 5 or self.client.poll() is not None

            wait_for(has_worked, "writes to the volume", HANG_S)

    def crashed(self, how="crash"):
        self.wait()
        append(self.log, disk=how)

    def wiped(self):
        self.uri = None
        append(self.log, disk="wipe")

    def replace_file(self):
        """The file that the node has open keeps a name, as when an operator moves it aside."""
        shutil.copy(self.file.rename(self.copy.with_suffix(".aside")), self.file)
        self.replaced = True

    def roll_back(self):
        """Puts back the disk of an earlier crash, so that lenders hold newer pages than it."""
        if self.copy.exists():
            shutil.move(self.copy, self.file)
            self.restored = True
            append(self.log, disk="restore")
        else:
            shutil.copy(self.file, self.copy)
            append(self.log, disk="copy")

    @contextlib.contextmanager
    def idle(self):
        """The client rests for long enough that all is saved, and the witnesses know."""
        self.client.send_signal(signal.SIGSTOP)
        try:
            time.sleep(IDLE_S)
            yield
        finally:
            self.client.send_signal(signal.SIGCONT)

    def take_snapshot(self):
        self.cluster.pause(self.node)
        copy_machine(self.file.parents[1], self.copy.with_suffix(".old"))
        append(self.log, disk="snapshot")
        self.cluster.resume(self.node)

    def go_back(self):
        copy_machine(self.file.parents[1], self.copy.with_suffix(".newest"))
        copy_machine(self.copy.with_suffix(".old"), self.file.parents[1])
        self.restored = True
        append(self.log, disk="restore")

    def go_forward(self):
        copy_machine(self.copy.with_suffix(".newest"), self.file.parents[1])
        self.restored = False
        append(self.log, disk="undo")


def copy_machine(source, target):
    """Files are written over in place, so that a node cannot know them for copies."""
    for part in ("disk", "state"):
        for path in (target / part).rglob("*"):
            if path.is_file() and not (source / path.relative_to(target)).exists():
                path.unlink()
        shutil.copytree(source / part, target / part, dirs_exist_ok=True)


def in_thread(record, work, *arguments):
    """An exception goes into the record, where the checker finds it."""

    def guarded():
        try:
            work(*arguments)
        except Exception as error:
            record.note("error", what=f"{error!r} {getattr(error, 'stderr', '')}")

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread
