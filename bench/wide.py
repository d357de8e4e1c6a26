"""The twelve tools with 32 threads and twice their node, against their time in RAM."""

import argparse

from tools import catalogue, trials

SUITE = trials.Suite(
    catalogue.HALVES,
    threads=32,
    sites=["test", "fast", "off"],
    cap_s=600,
    overflow=2,
    # These would run for many minutes with all their work. Their tables keep their size.
    scales={catalogue.Jellyfish: 0.2, catalogue.Kallisto: 0.5, catalogue.Java: 0.25},
)


def add_options(parser: argparse.ArgumentParser) -> None:
    trials.add_options(parser, SUITE)


def main(options: argparse.Namespace) -> None:
    trials.run(SUITE, options)
