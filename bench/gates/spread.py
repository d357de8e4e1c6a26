from collections.abc import Sequence
from statistics import median


def spread(times: Sequence[float], controls: Sequence[float]) -> str:
    slowdowns = [one / control - 1 for one, control in zip(times, controls)]
    return f"median {median(slowdowns):+.1%}, from {min(slowdowns):+.1%} to {max(slowdowns):+.1%}"
