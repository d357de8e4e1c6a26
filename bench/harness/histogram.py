"""Histograms that map each bucket's upper bound to its count."""

from bisect import bisect_left
from collections.abc import Mapping
from itertools import accumulate


def quantile(counts: Mapping[int, int], share: float) -> int:
    """The bound below which that share of the counts lies. Zero if there are none."""
    bounds = sorted(counts)
    below = list(accumulate(counts[bound] for bound in bounds))
    return bounds[bisect_left(below, share * below[-1])] if bounds else 0
