"""Six assemblers with 8 threads and 1.5 times their node, against their time in RAM."""

import argparse

from tools import trials

from .catalogue import HALVES

SUITE = trials.Suite(HALVES, threads=8, sites=["test", "fast", "off"], cap_s=900, overflow=1.5)


def add_options(parser: argparse.ArgumentParser) -> None:
    trials.add_options(parser, SUITE)


def main(options: argparse.Namespace) -> None:
    trials.run(SUITE, options)
