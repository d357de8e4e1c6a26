"""Turns runs into figures and text."""

from collections import defaultdict
from dataclasses import asdict
from pathlib import Path
from statistics import median
from typing import Any

from harness.running import page_waits_us

from .trial import Result

Row = dict[str, Any]
SECONDS_SHOWN = 10


def figures(build: Path, result: Result, ram_s: float) -> Row:
    reports = [done.report for done in result.jobs]
    sources = reports[0]["faults"]
    return {
        "build": str(build),
        "wall_s": result.wall_s,
        "times_ram": result.wall_s / ram_s,
        "faults": {name: sum(report["faults"][name] for report in reports) for name in sources},
        "ahead": sum(report["prefetched"] for report in reports),
        "waits": sum(report["wait_us"]["count"] for report in reports),
        "wait_us": page_waits_us(result.jobs),
        "cpu_s": result.cpu_s,
        "slump": result.slump and asdict(result.slump),
        "disk": asdict(result.disk),
        "reports": reports,
    }


def listed(values: dict[str, float], form: str) -> str:
    return ", ".join(f"{name} {value:{form}}" for name, value in values.items())


def text(row: Row) -> str:
    lines = [
        f"{row['build']}: {row['wall_s']:.2f} s, {row['times_ram']:.1f} times RAM, right answer",
        f"  faults: {listed(row['faults'], ',')}; {row['ahead']:,} of them ahead",
        f"  waits:  {row['waits']:,}; in us {listed(row['wait_us'], ',')}",
        f"  CPU s:  {listed(row['cpu_s'], '.1f')}",
        "  disk:   {reads:,} reads of {read_mb:.0f} MB, 98% of it between {from_s:.1f} and"
        " {until_s:.1f} s; {written_mb:.0f} MB written".format(**row["disk"]),
    ]
    if slump := row["slump"]:
        seconds = " ".join(f"{speed:.0%}" for speed in slump["seconds"][:SECONDS_SHOWN])
        lines.append(
            f"  {slump['how']} at {slump['at_s']:.1f} s, of {slump['lost_bytes'] / 1e6:.0f} MB:"
            f" worst second {slump['worst_second']:.0%}; second by second {seconds}"
        )
    return "\n".join(lines)


def comparison(rows: list[Row]) -> str:
    groups = defaultdict(list)
    for row in rows:
        groups[row["build"] + (f" ({row['slump']['how']})" if row["slump"] else "")].append(row)
    lines = []
    for name, group in groups.items():
        walls = sorted(row["wall_s"] for row in group)
        line = f"{name}: median {median(walls):.2f} s ({walls[0]:.2f} to {walls[-1]:.2f})"
        if group[0]["slump"]:
            line += f", worst second {min(row['slump']['worst_second'] for row in group):.0%}"
        lines.append(line)
    return "\n".join(lines)
