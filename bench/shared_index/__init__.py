"""Many nodes read one sealed index: the cold start, skewed keys, churn, and indexes in the heap."""

import tempfile
from argparse import ArgumentParser, Namespace
from pathlib import Path

from . import experiments

EXPERIMENTS = {
    each.__name__: each
    for each in (
        experiments.cold,
        experiments.skew,
        experiments.churn,
        experiments.heap,
        experiments.passes,
    )
}


def add_options(parser: ArgumentParser) -> None:
    parser.add_argument("experiment", choices=EXPERIMENTS)
    parser.add_argument("--readers", type=int, default=100, help="nodes with a job (100)")
    parser.add_argument("--idle", type=int, default=20, help="nodes without one (20)")
    parser.add_argument("--scale", type=float, default=1, help="of each job's reads (1)")
    parser.add_argument("--memory", type=int, default=64, help="MiB of a node, for passes (64)")
    parser.add_argument("--net-delay", default="150us", help="for passes (150us)")


def main(options: Namespace) -> None:
    experiment = EXPERIMENTS[options.experiment]
    print(f"{experiment.__doc__} {options.readers} readers, {options.idle} idle nodes.")
    with tempfile.TemporaryDirectory(prefix="shared-index-") as work:
        experiment(options, Path(work))
