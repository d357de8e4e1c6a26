"""An index that changes, and those who read it: jobs, and plain programs through mounts."""

import contextlib
import functools
import itertools
import os
import random
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from cold_start import file_server
from harness import proc
from pagelend.cluster import wait_for

from .loads import FILE_MIB, HANG_S

CALLS = ("read", "pread", "readv", "preadv", "stdio", "stream")
WAYS = (*CALLS, "map", "private-map", "load")


@dataclass(frozen=True)
class Reading:
    """What a round's readers are like."""

    job_nodes: tuple[int, ...] = ()
    mount_nodes: tuple[int, ...] = ()  # Each also has a user who may not read the index.
    ways: tuple[str, ...] = WAYS
    threads: tuple[int, ...] = (1, 2, 6)
    sealed: bool = True  # Otherwise jobs name it, by `--index`.
    on_server: bool = False  # Jobs see it through FUSE.


class Index:
    def __init__(self, jobs, reading, seed):
        self.jobs = jobs
        self.cluster = jobs.cluster
        self.record = jobs.record
        self.reading = reading
        self.seed = seed
        self.path = self.record.folder / "indexes" / "index"
        self.served = self.record.folder / "server"
        self.stamps = itertools.count(seed * 1_000_003 + 1)
        self.changing = threading.Lock()

    def loads(self, cleanup):
        """Makes the index, its server, and its mounts, which go with the cluster."""
        self.path.parent.mkdir()
        self.replace()
        if self.reading.on_server:
            self.served.mkdir()
            cleanup.enter_context(file_server(self.path.parent, self.served))
        loads = [functools.partial(self.read_in_job, node) for node in self.reading.job_nodes]
        for node in self.reading.mount_nodes:
            (target := self.target(node)).mkdir()
            self.cluster.call("mount", *self.cluster.target(node), self.path.parent, target)
            # A stranger who cannot even find the index would be refused by any mount.
            find = ["test", "-f", target / self.path.name]
            subprocess.run(find, check=True, timeout=HANG_S, **self.jobs.of("nobody").as_user)
            loads += [functools.partial(self.read_mounted, node, user) for user in (None, "nobody")]
        draws = (random.Random(f"{self.seed}/readers/{number}") for number in itertools.count())
        return list(map(functools.partial, loads, draws))

    def target(self, node):
        return self.record.folder / f"mount{node}"

    @contextlib.contextmanager
    def next_version(self, in_place):
        with self.changing:
            stamp, began = next(self.stamps), time.monotonic()
            yield stamp
            times = {"began": began, "t": time.monotonic()}
            if self.reading.sealed:
                self.jobs.seal({"path": self.path})
            times["vouched"] = time.monotonic()
            self.record.note("version", stamp=stamp, in_place=in_place, **times)

    def write(self, path, stamp):
        """A file that the kernel has cached whole would not be read through the node."""
        path.touch(0o600)
        self.jobs.stamp(path, FILE_MIB, stamp)
        with open(path, "rb") as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def replace(self):
        with self.next_version(in_place=False) as stamp:
            self.write(new := self.record.folder / "next-index", stamp)
            new.rename(self.path)

    def overwrite(self, keep_time):
        with self.next_version(in_place=True) as stamp:
            before = self.path.stat()
            self.write(self.path, stamp)
            if keep_time:
                os.utime(self.path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def preload(self, node, *options):
        words = [self.cluster.program, "preload", *self.cluster.target(node), *options, self.path]
        began = time.monotonic()
        done = subprocess.run(words, capture_output=True, text=True, timeout=HANG_S)
        ending = {"status": done.returncode, "said": done.stderr}
        self.record.note("preload", node=node, began=began, options=options, **ending)

    def servers(self, node):
        """The processes of this round's mount on the node."""
        return {
            int(folder.name)
            for folder in Path("/proc").glob("[0-9]*")
            if proc.read(folder / "comm") == "page-mount\n"
            if f"\0{self.path.parent}\0" in proc.read(folder / "cmdline")
            if f"/node{node}/run" in proc.read(folder / "environ")
        }

    def kill_server(self, node, older):
        victim = (min if older else max)(self.servers(node))
        os.kill(victim, signal.SIGKILL)
        wait_for(lambda: len(self.servers(node) - {victim}) == 2, "another server of the mount")
        self.record.note("server")

    def command(self, path, draw):
        name = f"reader{next(self.jobs.numbers)}"
        words = [self.jobs.client.with_name("promise_reader"), "--file", path]
        words += ["--record", self.record.jobs / name, "--seed", draw.getrandbits(62)]
        words += ["--threads", draw.choice(self.reading.threads), "--seconds", draw.uniform(1, 3)]
        return name, [*words, "--ways", *self.reading.ways]

    def read_in_job(self, node, draw):
        path = self.served / str(node) / self.path.name if self.reading.on_server else self.path
        name, command = self.command(path, draw)
        named = None if self.reading.sealed else str(draw.choice((path, path.parent)))
        return self.jobs.run(node, command, index=named, reader=name)

    def read_mounted(self, node, user, draw):
        name, command = self.command(self.target(node) / self.path.name, draw)
        words, began = [*map(str, command), "--by-kernel"], time.monotonic()
        as_user = self.jobs.of(user).as_user
        done = subprocess.run(words, capture_output=True, text=True, timeout=HANG_S, **as_user)
        ending = {"status": done.returncode, "said": done.stderr, "stranger": bool(user)}
        self.record.note("mount reader", node=node, began=began, reader=name, **ending)
        return done.returncode
