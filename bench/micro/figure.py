"""What a row yields: named numbers, with the unit in the name."""

from collections.abc import Iterator

Figures = Iterator[tuple[str, float]]
