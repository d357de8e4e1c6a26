"""The row that drives a volume with fio."""

import json
from argparse import Namespace
from typing import Any

from harness.cache import tool
from harness.cluster import local_cluster

from .figure import Figures

SIZE = "90M"  # 1.4 times the node.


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
