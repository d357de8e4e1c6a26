"""Eight real nodes scan their heaps behind one uplink, alone and beside a TCP flow."""

import json
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from contextlib import ExitStack
from pathlib import Path

from harness.cache import BUILD

from pagelend.lan import Lan, enter, inside

from .figure import Figures
from .patterns import PAGE_BYTES

OWNERS = range(8)
LENDERS = 6
SECONDS = 4
SINK = f"""
import socket, time
server = socket.create_server(("", 5001))
print(flush=True)
stream, got, end = server.accept()[0], 0, time.monotonic() + {SECONDS}
while time.monotonic() < end:
    got += len(stream.recv(1 << 20))
print(got * 8e-6 / {SECONDS})
"""
SOURCE = """
import contextlib, socket, sys
with socket.create_connection((sys.argv[1], 5001)) as stream, contextlib.suppress(OSError):
    while True:
        stream.sendall(bytes(1 << 20))
"""


def tcp_mbps(lan: Lan) -> float:
    def python(node: int, script: str) -> list[str]:
        return [*enter(lan.namespaces[node]), sys.executable, "-c", script, lan.hosts[0]]

    with subprocess.Popen(python(0, SINK), stdout=subprocess.PIPE) as sink:
        assert sink.stdout
        sink.stdout.readline()
        subprocess.run(python(-1, SOURCE), check=True)
        return float(sink.stdout.read())


def counts(lan: Lan) -> dict[str, float]:
    queue = json.loads(inside(lan.switch, "tc", "-j", "-s", "qdisc", "show", "dev", "spine"))[0]
    owners = [node["owner"] for node in lan.nodes()[: len(OWNERS)]]
    sums = {key: sum(owner[key] for owner in owners) for key in ("fetched_remote", "lenders_lost")}
    return {"s": time.monotonic(), "sent": queue["packets"], "dropped": queue["drops"], **sums}


def measure(lan: Lan, label: str) -> Figures:
    first = counts(lan)
    time.sleep(SECONDS)
    second = counts(lan)
    yield f"{label}, TCP beside pages, Mb/s", tcp_mbps(lan)
    for name, before, after in (("alone", first, second), ("beside TCP", second, counts(lan))):
        grown = {key: after[key] - before[key] for key in after}
        yield f"{label}, {name}, Mb/s", grown["fetched_remote"] * PAGE_BYTES * 8e-6 / grown["s"]
        yield f"{label}, {name}, % lost", 100 * grown["dropped"] / (
            grown["sent"] + grown["dropped"]
        )
        yield f"{label}, {name}, lenders lost", grown["lenders_lost"]


def shared(options: Namespace) -> Figures:
    scan = [str(BUILD / "pagelend-access"), "sequential", "320", "1", str(5 * SECONDS)]
    for buffer_kib in (4096, 128):
        with tempfile.TemporaryDirectory(prefix="pagelend-") as work, ExitStack() as stack:
            lan = Lan(
                options.pagelend, Path(work) / "lan", len(OWNERS) + LENDERS, 9000, memory="1G"
            )
            for node in OWNERS:
                lan.configure(node, memory="128M")
            stack.enter_context(lan)
            for node in OWNERS:
                lan.call(node, "drain")
            jobs = [subprocess.Popen(lan.job(n, scan), stdout=subprocess.PIPE) for n in OWNERS]
            for job in jobs:
                assert job.stdout
                job.stdout.readline()
            lan.put_behind_uplink(OWNERS, 1, buffer_kib)
            time.sleep(1)
            yield from measure(lan, f"{buffer_kib} KiB")
            for job in jobs:
                job.communicate()
                if job.returncode != 0:
                    raise RuntimeError(f"a scan exited with {job.returncode}")
