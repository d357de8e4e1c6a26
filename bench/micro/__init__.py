"""Micro-benchmarks, each on a cluster of its own."""

import argparse
import json
from pathlib import Path

from . import (
    commands,
    ethernet,
    index_reads,
    kernel,
    patterns,
    programs,
    unmap,
    uplink,
    volumes,
)

QUICK = {
    "faults": patterns.faults,
    "latency": patterns.latency,
    "sequential": patterns.sequential,
    "rewrite": patterns.rewrite,
    "kraken2": programs.kraken2,
    "bwa": programs.bwa,
    "fitting": programs.fitting,
    "nbd": volumes.random_reads,
}
ON_REQUEST = {
    "threads": patterns.threads,
    "crowded": patterns.crowded,
    "unmap": unmap.fault_after,
    "kraken2-mapped": programs.kraken2_mapped,
    "kraken2-off": programs.kraken2_without_lending,
    "nvme": programs.nvme,
    "nvme-sealed": programs.nvme_sealed,
    "ethernet": ethernet.losses,
    "uplink": uplink.shared,
    "kernel": kernel.paging,
    "sharing": programs.sharing,
    "warm-index": programs.warm_index,
    "index-reads": index_reads.cold_and_warm,
    "commands": commands.every_command,
    "volume-loads": volumes.loads,
    "volume-extremes": volumes.cold_and_wide,
}
ROWS = QUICK | ON_REQUEST


def row_name(text: str) -> str:
    if text not in ROWS:
        raise argparse.ArgumentTypeError(f"choose among {', '.join(ROWS)}")
    return text


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    rows = f"default: {', '.join(QUICK)}; also: {', '.join(ON_REQUEST)}"
    add("rows", nargs="*", type=row_name, default=list(QUICK), metavar="ROW", help=rows)
    add("--seconds", type=float, default=8, help="how long to measure an access pattern")
    add("--peer", type=Path, metavar="PROGRAM", help="pagelend-access built on another pager")
    add("--cgroup", type=Path, metavar="DIR", help="a memory cgroup to make a child of, for kernel")
    add("--json", type=Path, metavar="FILE", help="also write the figures here")


def main(options: argparse.Namespace) -> None:
    figures = {}
    for row in options.rows:
        for name, value in ROWS[row](options):
            figures[f"{row}: {name}"] = value
            print(f"{row}: {name} = {value:.{0 if value >= 1000 else 2}f}", flush=True)
    if options.json:
        options.json.write_text(json.dumps(figures, indent=1))
