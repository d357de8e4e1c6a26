"""The row that drives a volume with fio."""

import json
from argparse import Namespace
from typing import Any

from harness.cache import tool
from harness.cluster import local_cluster

from .figure import Figures

SIZE = "90M"  # 1.4 times the node.


def fio(uri: str, *options: str) -> dict[str, Any]:
    """fio checks each block that it reads against the checksum that it wrote there."""
    common = ["--name=volume", "--ioengine=nbd", f"--uri={uri}", f"--size={SIZE}", "--bs=8k"]
    checks = ["--verify=crc32c", "--verify_state_save=0", "--iodepth=32", "--output-format=json"]
    output = tool("fio", *common, *checks, *options)
    return json.loads(output[output.index(b"{") :])["jobs"][0]


def random_reads(options: Namespace) -> Figures:
    rates = {}
    for lend in ("on", "off"):
        with local_cluster(options.pagelend, 9, lend=lend) as cluster:
            uri = cluster.create_volume(0, "random", SIZE)
            fio(uri, "--rw=write", "--do_verify=0", "--end_fsync=1")
            timed = ["--time_based", "--ramp_time=3", f"--runtime={options.seconds:.0f}"]
            rates[lend] = fio(uri, "--rw=randread", "--norandommap", *timed)["read"]["iops"]
        yield f"reads/s, lend {lend}", rates[lend]
    yield "times --lend off", rates["on"] / rates["off"]
