"""What lending costs those who gain nothing by it: lenders' own jobs, and a full cluster."""

from argparse import ArgumentParser, Namespace

from . import full_cluster, lender

GATES = {"lender": lender, "full-cluster": full_cluster}


def add_options(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("gate", choices=GATES)
    add("--rows", nargs="+", choices=[*lender.ROWS, *full_cluster.ROWS], help="default: all")
    add("--repeats", type=int, help="default: 20 for lender, 3 for full-cluster")
    add("--cores", type=int, default=2, help="for lender: those that its job and daemon share")
    add("--seconds", type=int, default=20, help="for full-cluster: of each walk")


def main(options: Namespace) -> None:
    gate = GATES[options.gate]
    rows = options.rows or list(gate.ROWS)
    if strangers := set(rows) - set(gate.ROWS):
        raise RuntimeError(f"{options.gate} has no row {min(strangers)}")
    gate.main(options, rows, options.repeats or gate.REPEATS)
