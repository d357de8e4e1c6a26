"""Sealed copies of indexes. The cache stays unsealed, since other builds and tests use it too."""

import shutil
from pathlib import Path

from .cache import tool


def sealed_copy(pagelend: Path, index: Path, work: Path) -> Path:
    """A copy of the index below `work`, sealed unless this build predates `seal`."""
    copy = work / index.name
    shutil.copytree(index, copy)
    if b"\n  seal " in tool(pagelend, "--help"):
        tool(pagelend, "seal", *copy.iterdir())
    return copy
