"""Draws nights side by side, from the files that `night --json` wrote."""

import argparse
import json
from pathlib import Path
from statistics import median

COLOURS = ("#9aa5b1", "#1f6fb2", "#d9822b", "#3d9a50")


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("image", type=Path, help="the PNG file to write")
    parser.add_argument("builds", nargs="+", type=Path, help="for each build, a folder of nights")


def main(options: argparse.Namespace) -> None:
    from matplotlib.figure import Figure  # The demo runs without it.

    builds = {
        folder.name: [json.loads(file.read_text()) for file in sorted(folder.glob("*.json"))]
        for folder in options.builds
    }
    figure = Figure(figsize=(10, 3.6), layout="constrained")
    rate, times = figure.subplots(1, 2, width_ratios=(1, 3))
    first = next(iter(builds.values()))[0]["programs"]
    bars = {
        name: [median(night["programs"][p]["wall_s"] for night in nights) for p in first]
        for name, nights in builds.items()
    }
    bars["plain, in RAM"] = [program["plain_s"] for program in first.values()]
    width = 0.8 / len(bars)
    for at, ((name, seconds), colour) in enumerate(zip(bars.items(), COLOURS)):
        places = [place + at * width for place in range(len(first))]
        drawn = times.bar(places, seconds, width, label=name, color=colour)
        times.bar_label(drawn, fmt="%.0f", fontsize=8)
    times.set_xticks([place + 0.4 - width / 2 for place in range(len(first))], list(first))
    times.set_title("Seconds a job (lower is better)")
    times.legend(frameon=False)
    for (name, nights), colour in zip(builds.items(), COLOURS):
        rates = [night["jobs_an_hour"] for night in nights]
        rate.bar_label(rate.bar(name, median(rates), color=colour), fmt="%.0f", label_type="center")
        rate.plot([name] * len(rates), rates, "k.")
    rate.set_title("Jobs an hour (a dot a run)")
    for axes in (rate, times):
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(options.image, dpi=110)
