"""Twelve real tools that overflow their node, without lines, against their time in RAM."""

import argparse
import os

from . import trials
from .catalogue import HALVES

SUITE = trials.Suite(HALVES, threads=8, sites=["test"], cap_s=120)


def add_options(parser: argparse.ArgumentParser) -> None:
    trials.add_options(parser, SUITE)


def main(options: argparse.Namespace) -> None:
    os.environ["PAGELEND_LINES"] = "off"
    trials.run(SUITE, options)
