#!/usr/bin/python3
"""Runs one of the simulator's experiments, prints its table and draws its plot."""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

BUILD = Path(__file__).resolve().parents[2] / "build"
POLICIES = {
    "pagelend": "tab:blue",
    "exact-lru": "black",
    "lru-usable": "dimgray",
    "original": "tab:orange",
    "random": "tab:green",
    "lend-off": "tab:red",
}
DEMANDS = [50, 80, 100, 120]
STARTING_S = 3  # Until then jobs are starting, and nodes that will be full still lend.
Result = dict[str, Any]


def simulate(args: argparse.Namespace, runs: dict[str, list[str]]) -> dict[str, Result]:
    def run(words: list[str]) -> Result:
        command = [str(args.program), *words, f"--nodes={args.nodes}", f"--seed={args.seed}"]
        result: Result = json.loads(subprocess.check_output(command))
        return result

    with ThreadPoolExecutor(args.jobs) as pool:
        results = dict(zip(runs, pool.map(run, runs.values())))
    (args.out / f"{args.experiment}.json").write_text(json.dumps(results))
    return results


def compare(args: argparse.Namespace, runs: dict[str, list[str]]) -> dict[str, Result]:
    results = simulate(args, {name: ["compare", "--json", *runs[name]] for name in runs})
    extra = [
        "refused",
        "dropped within an epoch",
        "of which handed back",
        "idle memory live",
        "lenders' misses",
        "overruns",
    ]
    print("| Traffic |", " | ".join([*POLICIES, *extra]), "|")
    print("|---" * (1 + len(POLICIES) + len(extra)) + "|")
    for name, result in results.items():
        ours = result["pagelend"]["measured"]
        pushes = max(ours["accepted"] + ours["refused"], 1)
        fates = ("refused", "dropped_within_epoch", "returned_within_epoch")
        shares = [ours[fate] / pushes for fate in fates]
        cells = [f"{result[policy]['measured']['disk']:,.0f}" for policy in POLICIES]
        cells += [f"{share:.2%}" for share in shares] + [f"{ours['live'] / ours['idle']:.0%}"]
        cells += [f"{ours[count]:,.0f}" for count in ("lenders_misses", "overruns")]
        print(f"| {name} |", " | ".join(cells), "|")
    return results


def share_of_lend_off(result: Result, policy: str) -> float:
    return 100 * float(result[policy]["measured"]["disk"] / result["lend-off"]["measured"]["disk"])


def draw_bars(axes: Any, results: dict[str, Result]) -> None:
    for i, policy in enumerate(list(POLICIES)[:-1]):
        places = [place + (i - 2) / 6 for place in range(len(results))]
        shares = [share_of_lend_off(result, policy) for result in results.values()]
        axes.bar(places, shares, 1 / 6, label=policy, color=POLICIES[policy])
    axes.set_xticks(range(len(results)), results)
    axes.set_ylabel("Disk reads, % of those without lending")
    axes.legend()


def herding(args: argparse.Namespace) -> None:
    counts = [max(args.nodes // part, 1) for part in (100, 10, 2)]
    results = compare(args, {f"{idle} idle": ["herd", f"--idle={idle}"] for idle in counts})
    _, (bars, fill, waste) = plt.subplots(1, 3, figsize=(13, 4))
    draw_bars(bars, results)
    for name, result in results.items():
        seconds = result["pagelend"]["seconds"][STARTING_S:]
        times = range(STARTING_S + 1, STARTING_S + len(seconds) + 1)
        fill.plot(times, [100 * each["live"] / each["idle"] for each in seconds], label=name)
        wasted = [each["refused"] + each["dropped_within_epoch"] for each in seconds]
        pushed = [max(each["refused"] + each["accepted"], 1) for each in seconds]
        waste.plot(times, [100 * a / b for a, b in zip(wasted, pushed)], label=name)
    fill.set(xlabel="Seconds", ylabel="Live pages, % of idle memory")
    waste.set(xlabel="Seconds", ylabel="Pushes refused or soon dropped, %")
    fill.legend()


def demand(args: argparse.Namespace) -> None:
    scenarios = ["uniform", "uneven", "moving", "ambush"]
    runs = {f"{s}, {d}%": [s, f"--demand={d / 100}"] for s in scenarios for d in DEMANDS}
    results = compare(args, runs)
    _, panels = plt.subplots(1, len(scenarios), figsize=(13, 4), sharey=True)
    for scenario, axes in zip(scenarios, panels):
        for policy in list(POLICIES)[:-1]:
            shares = [share_of_lend_off(results[f"{scenario}, {d}%"], policy) for d in DEMANDS]
            axes.plot(DEMANDS, shares, "o-", label=policy, color=POLICIES[policy])
        axes.set(title=scenario, xlabel="Demand, % of idle memory")
    panels[0].set_ylabel("Disk reads, % of those without lending")
    panels[0].legend()


def patterns(args: argparse.Namespace) -> None:
    runs = {name: [name, "--demand=1.2"] for name in ("loop", "scan")}
    with tempfile.TemporaryDirectory() as folder:
        for packed in sorted(args.traces.glob("*.lis.zst")) if args.traces else []:
            trace = Path(folder) / packed.stem
            subprocess.run(["zstd", "-qd", str(packed), "-o", str(trace)], check=True)
            runs[trace.stem] = ["trace", "--demand=1.2", f"--trace={trace}"]
        results = compare(args, runs)
    draw_bars(plt.subplots(figsize=(9, 4))[1], results)


def rack(args: argparse.Namespace) -> None:
    result = simulate(args, {"rack": ["rack", f"--rack={max(args.nodes // 20, 1)}"]})["rack"]
    print(f"The survivors kept {result['kept']:.1%} of their accesses a second.")
    seconds = result["seconds"]
    times = [i + 1 - result["lost_at"] for i in range(len(seconds))]
    _, (uses, disk) = plt.subplots(1, 2, figsize=(11, 4))
    uses.plot(times, [each["uses"] / 1e6 for each in seconds])
    uses.set(xlabel="Seconds after the loss", ylabel="Million accesses a second", ylim=0)
    for count in ("disk_faults", "disk_requests", "refilled"):
        disk.plot(times, [each[count] for each in seconds], label=count.replace("_", " "))
    disk.set(xlabel="Seconds after the loss", ylabel="A second", yscale="symlog")
    disk.legend()


def main() -> None:
    experiments = {each.__name__: each for each in (herding, demand, patterns, rack)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=experiments)
    parser.add_argument("--nodes", type=int, default=800)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=2, help="runs at once, of 2 GB each")
    parser.add_argument("--traces", type=Path, help="for patterns: a folder of .lis.zst traces")
    parser.add_argument("--program", type=Path, default=BUILD / "pagelend-sim")
    parser.add_argument("--out", type=Path, default=BUILD / "figures", help="the plot's folder")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    experiments[args.experiment](args)
    plot = args.out / f"{args.experiment}.png"
    plt.tight_layout()
    plt.savefig(plot, dpi=80)
    print(f"The plot is {plot}")


if __name__ == "__main__":
    main()
