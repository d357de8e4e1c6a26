"""Carries out a schedule of faults on a cluster."""

import contextlib
import dataclasses
import itertools
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness import proc
from pagelend.cluster import as_options, holder_of, wait_for

from . import memory, threads
from .loads import HANG_S, SCRIPTS, in_thread, signal_all
from .schedule import (
    DEATHS,
    FORGOTTEN,
    KILLS,
    PARTITIONS,
    RACK,
    REPLACEMENTS,
    RETRY_S,
    SNAPSHOTS,
    UPLINK,
    Fault,
)

DUMP_HANG_S = 40
LOANS_S = 10
IGNORED = (signal.SIGWINCH, signal.SIGURG, signal.SIGCHLD, signal.SIGCONT)


class Injector:
    def __init__(self, cluster, record, jobs, volumes, shared, index):
        self.cluster = cluster
        self.record = record
        self.jobs = jobs
        self.volumes = volumes
        self.shared = shared
        self.index = index
        self.reader_hung = False
        self.index_lock = threading.Lock()

    def run(self, faults):
        """On a slow machine, a fault waits for those before it that hold what it needs."""
        start = time.monotonic()
        holders = {}
        for fault in faults:
            time.sleep(max(0, start + fault.at_s - time.monotonic()))
            for part in fault.holds() & holders.keys():
                holders[part].join()
            start = time.monotonic() - fault.at_s
            thread = in_thread(self.record, self.inject, fault)
            holders.update(dict.fromkeys(fault.holds(), thread))
        for thread in holders.values():
            thread.join()

    def inject(self, fault):
        began = time.monotonic()
        try:
            self.method(fault.kind)(fault)
        finally:
            self.record.note("fault", began=began, **vars(fault))

    def method(self, kind):
        if kind in (*DEATHS, RACK):
            return self.death
        if kind in REPLACEMENTS:
            return self.replace_daemons
        if kind in (*PARTITIONS, UPLINK):
            return self.partition
        if kind in (*SNAPSHOTS, FORGOTTEN):
            return self.snapshot
        return getattr(self, kind.removeprefix("long-").replace("-", "_"), self.conditions)

    def volumes_on(self, nodes):
        return [self.volumes[node] for node in nodes if node in self.volumes]

    def death(self, fault):
        volumes = self.volumes_on(fault.nodes)
        for volume in volumes if fault.kind == "older-disk" else ():
            volume.wait_for_work()
        if fault.kind == "kill-daemon":
            self.kill_daemons(fault.nodes)
        if fault.kind == "power-loss":
            self.cluster.power_loss(*fault.nodes, **fault.options)
        else:
            self.cluster.kill(*fault.nodes)
        if fault.kind == "empty-disk":
            self.cluster.wipe(*fault.nodes)
        for volume in volumes:
            volume.crashed()
            if fault.kind == "empty-disk":
                volume.wiped()
            if fault.kind == "older-disk":
                volume.roll_back()
        if fault.kind == "bad-start":
            self.restart_on_failing_disk(fault, volumes)
        else:
            time.sleep(fault.for_s)
            self.cluster.restart(*fault.nodes)
        for volume in volumes:
            volume.connect()

    def restart_on_failing_disk(self, fault, volumes):
        self.cluster.fault(*fault.nodes, **fault.options)
        self.cluster.restart(*fault.nodes)
        for volume in volumes:
            volume.knock()
        time.sleep(fault.for_s)
        self.cluster.fault(*fault.nodes)
        time.sleep(RETRY_S)

    def replace_volume_file(self, fault):
        """The client tries to save some more, and the next daemon opens the copy."""
        volume = self.volumes[fault.nodes[0]]
        volume.wait_for_work()
        self.cluster.pause(volume.node)  # So that the copy has all that was saved.
        volume.replace_file()
        self.cluster.resume(volume.node)
        volume.wait_for_work()
        self.inject(Fault("kill", fault.at_s, fault.for_s, fault.nodes))

    def snapshot(self, fault):
        """The old machine is offered before and after its witnesses can be heard again. If it is
        refused, either the newest is put back, or the loss is accepted."""
        volume = self.volumes[fault.nodes[0]]
        volume.wait_for_work()
        with contextlib.ExitStack() as silence:
            with volume.idle() if fault.options["idle"] else contextlib.nullcontext():
                volume.take_snapshot()
                silence.enter_context(self.without_witnesses(fault))
            time.sleep(fault.for_s)
            with self.noted("kill", [volume.node]):
                self.cluster.kill(volume.node)
                volume.crashed()
                volume.go_back()
                if fault.kind == FORGOTTEN:
                    self.inject(Fault("empty-disk", fault.at_s, 0, fault.nodes[-1:]))
                if fault.options["mended_first"]:
                    silence.close()
                self.cluster.restart(volume.node)
            served = volume.offer()
        if not (volume.offer() or served) and fault.options["undone"]:
            with self.noted("kill", [volume.node]):
                self.cluster.kill(volume.node)
                volume.go_forward()
                self.cluster.restart(volume.node)
        volume.connect()
        if fault.kind == FORGOTTEN:  # With a second one lost, it would have to wait for good.
            wait_for(lambda: volume.state() == "ok", "the witness to be enrolled again", HANG_S)

    @contextlib.contextmanager
    def without_witnesses(self, fault):
        owner, *dead = fault.nodes[:-1] if fault.kind == FORGOTTEN else fault.nodes
        if fault.kind == "snapshot-cut-off":
            self.cluster.partition([owner])
            yield
            self.cluster.heal()
        elif dead:
            with self.noted("power-loss", dead):
                self.cluster.power_loss(*dead)
                yield
                self.cluster.restart(*dead)
        else:
            yield

    @contextlib.contextmanager
    def noted(self, kind, nodes):
        """A part of a fault, which alone excuses what that kind does."""
        began = time.monotonic()
        yield
        self.record.note("part", kind=kind, nodes=nodes, began=began)

    def kill_daemons(self, nodes):
        """Spares the jobs, which must end by themselves."""
        status = self.cluster.nodes()
        for node in nodes:
            os.kill(status[node]["pid"], signal.SIGKILL)
            for ended in self.jobs.on(node):
                if not ended.wait(HANG_S):
                    self.record.note("hang", what=f"a job whose daemon {node} was killed")

    def replace_daemons(self, fault):
        """A node without jobs would refuse the next one meanwhile, so each gets an idle one."""
        number = signal.SIGKILL if fault.kind in KILLS else signal.SIGTERM
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        volumes = self.volumes_on(fault.nodes)
        for volume in volumes:
            volume.wait_for_work()
        with contextlib.ExitStack() as idle_jobs:
            for node in fault.nodes:
                command = self.cluster.job(node, ["sh", "-c", "echo; read line"])
                idle_jobs.enter_context(subprocess.Popen(command, **pipes)).stdout.readline()
                self.cluster.kill_daemon(node, number)
            time.sleep(fault.for_s)
            for after_s in fault.options.get("heirs_s", ()):
                self.kill_heir(fault.nodes[0], after_s)
            self.cluster.restart(*fault.nodes)
        for volume in volumes:
            volume.crashed("daemon killed" if fault.kind in KILLS else "daemon stopped")
            volume.connect()

    def kill_heirs(self, fault):
        self.inject(dataclasses.replace(fault, kind="replace-at-once"))

    def kill_heir(self, node, after_s):
        """A daemon starts, and dies so long after it has the node's lock."""
        wait_for(lambda: not self.cluster.daemon(node), "the last daemon to let go")
        with ThreadPoolExecutor(1) as starter:
            start = starter.submit(self.cluster.restart, node)
            while not (start.done() or self.cluster.daemon(node)):
                time.sleep(0.0005)
            time.sleep(after_s)
            self.cluster.kill_daemon(node)
            self.record.note("heir", was_starting=start.exception() is not None)

    def hosted_bytes(self, nodes):
        status = self.cluster.nodes()
        return sum(status[node].get("hosted_bytes", 0) for node in nodes)

    def hand_over(self, fault):
        """Lenders' daemons are told to stop, and others start. Whatever comes then meets the pages
        on their way."""
        then = fault.options["then"]
        with contextlib.suppress(TimeoutError):  # Between two jobs they host nothing.
            wait_for(lambda: self.hosted_bytes(fault.nodes) > 1 << 20, "loans", LOANS_S)
        for _ in range(1 + (then == "again")):
            for node in fault.nodes:
                self.cluster.kill_daemon(node, signal.SIGTERM)
            time.sleep(fault.for_s)
            couriers = [pid for node in fault.nodes for pid in self.cluster.couriers(node)]
            if then in ("SIGKILL", "SIGSTOP"):
                signal_all(couriers, signal.Signals[then])
            self.cluster.restart(*fault.nodes)
        if then == "demand":
            self.mass_demand(fault)
        elif then == "kill":
            self.death(fault)
        elif then == "SIGSTOP":  # Its pages then come late.
            self.stop(couriers, 3 * fault.for_s)

    def kill_holder(self, fault):
        daemon = self.cluster.daemon(fault.nodes[0])
        holder = wait_for(lambda: holder_of(daemon), "a holder")
        os.kill(holder, signal.SIGKILL)
        wait_for(lambda: holder_of(daemon) not in (None, holder), "another holder")
        time.sleep(fault.for_s)

    def pause(self, fault, for_s=None):
        self.cluster.pause(*fault.nodes)
        time.sleep(for_s or fault.for_s)
        self.cluster.resume(*fault.nodes)

    def stutter(self, fault):
        end = time.monotonic() + fault.for_s
        while time.monotonic() < end:
            self.pause(fault, 0.02)
            time.sleep(0.01)

    def partition(self, fault):
        others = [node for node in range(self.cluster.size) if node not in fault.nodes]
        self.cluster.partition(fault.nodes, others, one_way=fault.kind == "one-way")
        time.sleep(fault.for_s)
        self.cluster.heal()

    def outage(self, fault):
        """The link then stays up for a while, so that the leases come back to life."""
        others = [node for node in range(self.cluster.size) if node not in fault.nodes]
        self.cluster.partition(fault.nodes, others, **fault.options)
        time.sleep(fault.for_s)
        self.cluster.heal()
        time.sleep(fault.for_s / 3)

    def conditions(self, fault):
        self.cluster.fault(*fault.nodes, **fault.options)
        time.sleep(fault.for_s)
        self.cluster.fault(*fault.nodes)

    def filled_disk(self, fault):
        self.conditions(dataclasses.replace(fault, options={"disk-full": True}))
        time.sleep(RETRY_S)

    def demanded_mib(self):
        return int(self.cluster.options["memory"].removesuffix("M")) * 3 // 4

    def demand(self, fault):
        """A lender gets a job of its own, which needs three quarters of its memory."""
        options = ["--heap-mib", self.demanded_mib(), "--write-percent", 30]
        self.jobs.run_stamped(fault.nodes[0], *options, "--seconds", fault.for_s, fits=True)

    def announced_demand(self, fault):
        expect = ["expect", *self.cluster.target(fault.nodes[0]), f"job{fault.at_s}"]
        self.cluster.call(*expect, "--memory", f"{self.demanded_mib()}M")
        time.sleep(fault.options["lead_s"])
        self.demand(fault)
        self.cluster.call(*expect, "--ended")

    def on_each(self, method, fault):
        parts = [dataclasses.replace(fault, nodes=[node]) for node in fault.nodes]
        for thread in [in_thread(self.record, method, part) for part in parts]:
            thread.join()

    def mass_demand(self, fault):
        self.on_each(self.demand, fault)

    def prolog(self, fault):
        self.on_each(self.announced_demand, fault)

    def dump(self, fault, way="proc"):
        if self.reader_hung:  # Once is enough, since it takes long to tell.
            return
        pids = [pid for job in self.jobs.processes_on(fault.nodes[0]) for pid in job]
        words = [sys.executable, SCRIPTS / "dump.py", way, fault.for_s, *pids]
        try:
            got = subprocess.check_output(list(map(str, words)), timeout=DUMP_HANG_S)
            self.record.note("dump", bytes=int(got))
        except subprocess.TimeoutExpired:
            self.reader_hung = True
            self.record.note("hang", what=f"a reader of the jobs of node {fault.nodes[0]}")

    def dump_by_call(self, fault):
        self.dump(fault, "call")

    def oldest_job(self, fault):
        return next(filter(None, self.jobs.processes_on(fault.nodes[0])), [])

    def stop(self, pids, for_s):
        signal_all(pids, signal.SIGSTOP)
        time.sleep(for_s)
        signal_all(pids, signal.SIGCONT)
        self.record.note("stop", processes=len(pids))

    def stop_job(self, fault):
        """As Ctrl-Z does, to the node's oldest job. Its daemon and its other jobs run on."""
        self.stop(self.oldest_job(fault), fault.for_s)

    def stop_process(self, fault):
        self.stop(self.oldest_job(fault)[-1:], fault.for_s)

    def all_of_oldest_job(self, fault):
        """With `pagelend run`, the relay and the keeper."""
        return [each for pid in self.jobs.pids_on(fault.nodes[0])[:1] for each in proc.family(pid)]

    def suspend_job(self, fault):
        self.stop(self.all_of_oldest_job(fault), fault.for_s)

    def freeze_job(self, fault):
        name = f"{self.record.folder.name}-frozen{fault.nodes[0]}"
        with memory.frozen(name, self.all_of_oldest_job(fault)) as processes:
            time.sleep(fault.for_s)
        self.record.note("freeze", processes=processes)

    def signal_job(self, fault):
        """A plain run would not notice these."""
        end, sent, numbers = time.monotonic() + fault.for_s, 0, itertools.cycle(IGNORED)
        while time.monotonic() < end:
            for pid in self.oldest_job(fault):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, next(numbers))
                    sent += 1
            time.sleep(0.001)
        self.record.note("signals", sent=sent)

    def trace(self, fault):
        """strace attaches to a running job, follows its threads and children, and leaves."""
        if pids := [f"--attach={pid}" for pid in self.oldest_job(fault)]:
            limit = ["timeout", "--foreground", f"--kill-after={DUMP_HANG_S}", str(fault.for_s)]
            command = [*limit, "strace", "-fo", os.devnull, *pids]
            done = subprocess.run(command, capture_output=True, text=True, timeout=HANG_S)
            if done.returncode == 128 + signal.SIGKILL:
                self.record.note("hang", what=f"strace on a job of node {fault.nodes[0]}")
            self.record.note("trace", processes=done.stderr.count(" attached"))

    def touch(self, _):
        """The file that all jobs share is opened for writing, and keeps its content."""
        self.jobs.call("touch", self.shared["path"])

    def rewrite_index(self, _):
        """It is written in place, with the bytes that it has."""
        with self.index_lock, open(self.shared["path"], "r+b") as file:
            file.write(Path(self.shared["path"]).read_bytes())

    def replace_index(self, _):
        """A copy takes its name, and is sealed unless a writer is in the way."""
        path = self.shared["path"]
        with self.index_lock:
            os.rename(shutil.copy(path, f"{path}.new"), path)
            with contextlib.suppress(subprocess.CalledProcessError):
                self.jobs.seal(self.shared)

    def rename_index(self, _):
        self.index.replace()

    def overwrite_index(self, fault):
        self.index.overwrite(**fault.options)

    def kill_mount(self, fault):
        self.index.kill_server(fault.nodes[0], **fault.options)

    def preload(self, fault):
        self.index.preload(fault.nodes[0], *as_options(fault.options))
        time.sleep(fault.for_s)
        if fault.options["pin"]:
            self.index.preload(fault.nodes[0], "--unpin")

    def signal_scouts(self, fault):
        """Those that are stopped are never continued."""
        family = proc.family(self.cluster.daemon(fault.nodes[0]))
        scouts = [pid for pid in family if "scout" in proc.read(Path(f"/proc/{pid}/comm"))]
        signal_all(scouts, signal.Signals[fault.options["signal"]])
        self.record.note("scouts", processes=len(scouts))

    def stop_shard(self, fault):
        self.stop_thread(fault, "shards", threads.shards_of)

    def stop_serving(self, fault):
        self.stop_thread(fault, "serving threads", partial(threads.named, "pagelend-serve"))

    def stop_lines(self, fault):
        self.stop_thread(fault, "line threads", partial(threads.named, "lines"))

    def stop_thread(self, fault, what, among):
        stopped = threads.stop_busiest(self.cluster.daemon(fault.nodes[0]), fault.for_s, among)
        self.record.note("thread", what=what, threads=int(stopped))

    def stop_server(self, fault):
        own = {pid: proc.read(Path(f"/proc/{pid}/cmdline")) for pid in proc.family(os.getpid())}
        self.stop([pid for pid, words in own.items() if "/file_server.py" in words], fault.for_s)

    def stop_daemon(self, fault):
        with self.noted("pause", fault.nodes):
            self.stop([self.cluster.daemon(fault.nodes[0])], fault.for_s)

    def drain(self, fault):
        self.cluster.call("drain", *self.cluster.target(fault.nodes[0]))
        time.sleep(fault.for_s)
        self.cluster.call("drain", "--undo", *self.cluster.target(fault.nodes[0]))
