#!/usr/bin/python3
"""Runs every coordinator trial in the simulator, prints a table and draws a plot."""

import argparse
import json
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

BUILD = Path(__file__).resolve().parents[3] / "build"
TRIALS = ["steady", "coordinator", "successors", "inner", "rack", "slow", "heal", "join", "crowd"]
# Each result's description, and its target in epochs.
RESULTS = {
    "coordinator": ("New plan: coordinator lost", 2),
    "successors": ("New plan: with three successors", 2),
    "inner": ("New plan: inner node lost", 2),
    "rack": ("New plan: with its rack of 40", 2),
    "slow": ("Between plans: slow coordinator", 2),
    "apart": ("Both sides of a partition settle", None),
    "heal": ("One plan after a partition heals", 3),
    "join": ("A new node lends", 2),
    "rack joins": ("40 new nodes lend", 2),
    "crowd": ("40 that know the same member", 2),
    "leave": ("A dead node has left", 3),
    "start": ("A cold cluster lends", None),
}
Row = dict[str, Any]


def measure(args: argparse.Namespace) -> list[Row]:
    def run(job: tuple[str, int]) -> list[Row]:
        command = [str(args.program), job[0], f"--seed={job[1]}", f"--nodes={args.nodes}"]
        output = subprocess.check_output(command + ["--rough"] * args.rough, text=True)
        return [json.loads(line) for line in output.splitlines()]

    seeds = range(args.first, args.first + args.seeds)
    jobs = [(trial, seed) for trial in args.trials for seed in seeds]
    with ThreadPoolExecutor(args.jobs) as pool:
        return [row for rows in pool.map(run, jobs) for row in rows]


def column(rows: list[Row], trial: str, key: str) -> list[float]:
    return [row[key] for row in rows if row["trial"] == trial and key in row]


def print_table(rows: list[Row]) -> None:
    print("| Epochs until | Trials | Median | Worst | Target | Late | Most messages | Over 64 |")
    print("|---" * 8 + "|")
    for trial, (name, target) in RESULTS.items():
        if epochs := column(rows, trial, "epochs"):
            messages = column(rows, trial, "most_messages")
            late = sum(each > target for each in epochs) if target else ""
            print(
                f"| {name} | {len(epochs)} | {statistics.median(epochs):.2f} "
                f"| {max(epochs):.2f} | {target or ''} | {late} "
                f"| {max(messages, default='')} | {sum(each > 64 for each in messages)} |"
            )
    stopped = sum(row.get("kept_evicting") is False for row in rows)
    print(f"\nTrials in which a node had nowhere to evict: {stopped}")
    if epochs := [row["reunited"] for row in rows if "reunited" in row]:
        print(f"reunited: median {statistics.median(epochs):.2f}, worst {max(epochs):.2f} epochs")
    for key in sorted({key for row in rows if row["trial"] == "steady" for key in row} - {"trial"}):
        print(f"steady {key}: {max(column(rows, 'steady', key)):g}")


def plot(rows: list[Row], title: str, path: Path) -> None:
    figure, axes = plt.subplots(figsize=(8, 4.4), layout="constrained")
    for place, (trial, (_, target)) in enumerate(RESULTS.items()):
        epochs = column(rows, trial, "epochs")
        axes.plot(epochs, [place] * len(epochs), "o", color="tab:blue", alpha=0.25)
        if target:
            axes.plot([target], [place], "|", color="tab:red", markersize=16)
    axes.set_yticks(range(len(RESULTS)), [name for name, _ in RESULTS.values()])
    axes.invert_yaxis()
    axes.set_xlim(left=0)
    axes.set(xlabel="epochs (a dot a trial; red marks the target)", title=title)
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=800)
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--trials", nargs="+", choices=TRIALS, default=TRIALS)
    parser.add_argument("--rough", action="store_true", help="slow network, 1%% loss")
    parser.add_argument("--jobs", type=int, default=4, help="10,000 nodes take up to 10 GB a job")
    parser.add_argument("--program", type=Path, default=BUILD / "sim_coordinator")
    parser.add_argument("--plot", type=Path, default=BUILD / "coordinator.png")
    args = parser.parse_args()
    rows = measure(args)
    print_table(rows)
    plot(rows, f"{args.nodes:,} simulated nodes", args.plot)


if __name__ == "__main__":
    main()
