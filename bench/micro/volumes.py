"""The rows that drive a volume with fio and nbdcopy."""

import json
import os
import time
from argparse import Namespace
from typing import Any

from harness.cache import tool
from harness.cluster import local_cluster

from .figure import Figures

SIZE = "90M"  # 1.4 times the node.
LARGER_MIB = 256
LOADS = {
    "1 MiB writes, depth 1": "--rw=write --bs=1M --iodepth=1",
    "1 MiB writes, depth 32": "--rw=write --bs=1M",
    "1 MiB reads, depth 1": "--rw=read --bs=1M --iodepth=1",
    "1 MiB reads, depth 32": "--rw=read --bs=1M",
    "1 MiB random reads, depth 1": "--rw=randread --bs=1M --iodepth=1",
    "4 KiB reads, depth 1": "--rw=randread --bs=4k --iodepth=1",
    "4 KiB reads, depth 32": "--rw=randread --bs=4k",
    "4 KiB reads, 4 connections": "--rw=randread --bs=4k --numjobs=4",
    "4 KiB reads, Zipf": "--rw=randread --bs=4k --random_distribution=zipf:0.9",
    "4 KiB writes in order, depth 1": "--rw=write --bs=4k --iodepth=1",
    "4 KiB writes, depth 1": "--rw=randwrite --bs=4k --iodepth=1",
    "4 KiB writes, depth 32": "--rw=randwrite --bs=4k",
    "4 KiB writes, 4 connections": "--rw=randwrite --bs=4k --numjobs=4",
    "4 KiB writes, Zipf": "--rw=randwrite --bs=4k --random_distribution=zipf:0.9",
    "4 KiB, 70% reads, depth 32": "--rw=randrw --rwmixread=70 --bs=4k",
    "4 KiB writes, each flushed": "--rw=randwrite --bs=4k --iodepth=1 --fsync=1",
    "the same, 16 connections": "--rw=randwrite --bs=4k --iodepth=1 --fsync=1 --numjobs=16",
    "1 MiB reads after all that": "--rw=read --bs=1M --iodepth=1",
}


def fio(uri: str, *options: str) -> dict[str, Any]:
    volume = ["--name=volume", "--ioengine=nbd", f"--uri={uri}", f"--size={SIZE}"]
    output = tool("fio", *volume, "--bs=8k", "--iodepth=32", "--output-format=json", *options)
    return json.loads(output[output.index(b"{") :])["jobs"][0]


def random_reads(options: Namespace) -> Figures:
    """The data is checked afterwards: a verifying fio replays one pass's offsets, which fit."""
    checksums = ["--verify=crc32c", "--verify_state_save=0"]
    timed = ["--time_based", "--ramp_time=3", f"--runtime={options.seconds:.0f}"]
    rates = {}
    for lend in ("on", "off"):
        with local_cluster(options.pagelend, 9, lend=lend) as cluster:
            uri = cluster.create_volume(0, "random", SIZE)
            fio(uri, "--rw=write", *checksums, "--do_verify=0", "--end_fsync=1")
            rates[lend] = fio(uri, "--rw=randread", "--norandommap", *timed)["read"]["iops"]
            fio(uri, "--rw=read", *checksums)
        yield f"reads/s, lend {lend}", rates[lend]
    yield "times --lend off", rates["on"] / rates["off"]


def loads(options: Namespace) -> Figures:
    """Each 4 KiB block names its place and has a checksum, and all are checked after each load."""
    size = f"--size={LARGER_MIB}M"
    blocks = [size, "--verify=crc32c", "--verify_interval=4k", "--verify_state_save=0"]
    timed = ["--time_based", "--ramp_time=1", f"--runtime={options.seconds:.0f}", "--norandommap"]
    with local_cluster(options.pagelend, 9) as cluster:
        uri = cluster.create_volume(0, "loads", f"{LARGER_MIB}M")
        source, copy = cluster.dir / "source", cluster.dir / "copy"
        source.write_bytes(os.urandom(LARGER_MIB << 20))
        for name, ends in {"in": (source, uri), "out": (uri, copy)}.items():
            started = time.monotonic()
            tool("nbdcopy", *(["--flush"] if name == "in" else []), *ends)
            yield f"nbdcopy {name}, MB/s", (LARGER_MIB << 20) / 1e6 / (time.monotonic() - started)
        tool("cmp", source, copy)

        fio(uri, "--rw=write", "--bs=1M", *blocks, "--do_verify=0")
        for name, load in LOADS.items():
            stamped = [size] if "read " in load else [*blocks, "--do_verify=0"]
            job = fio(uri, *load.split(), *stamped, *timed, "--group_reporting")
            rate = job["read"]["iops"] + job["write"]["iops"]
            yield (f"{name}, MB/s", rate * 1.048576) if "=1M" in load else (
                f"{name}, a second",
                rate,
            )
            fio(uri, "--rw=read", "--bs=1M", *blocks)


def cold_and_wide(options: Namespace) -> Figures:
    """Volumes that are in no memory, and one whose map is larger than a commit."""
    checked = ["--verify=crc32c", "--verify_interval=4k", "--verify_state_save=0"]
    with local_cluster(options.pagelend, 1) as cluster:
        uri = cluster.create_volume(0, "cold", f"{LARGER_MIB}M")
        whole = [f"--size={LARGER_MIB}M", "--iodepth=1", *checked]
        fio(uri, "--rw=write", "--bs=1M", *whole, "--do_verify=0")
        read = fio(uri, "--rw=read", "--bs=1M", *whole)["read"]
        yield "no lender, 1 MiB reads, MB/s", read["bw_bytes"] / 1e6
        timed = f"--runtime={options.seconds:.0f}"
        write = fio(uri, "--rw=write", "--bs=4k", *whole, "--do_verify=0", timed)["write"]
        yield "no lender, 4 KiB writes in order, a second", write["iops"]
        fio(uri, "--rw=read", "--bs=1M", *whole)
    for memory in ("64M", "1G"):
        with local_cluster(options.pagelend, 9, memory=memory) as cluster:
            uri = cluster.create_volume(0, "wide", "8G")
            wide = ["--size=8G", "--number_ios=30000", "--io_size=120000k", "--bs=4k", *checked]
            write = fio(uri, "--rw=randwrite", *wide)["write"]
            yield f"8 GiB on a node of {memory}, 4 KiB writes, a second", write["iops"]
