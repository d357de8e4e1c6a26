"""Sealed copies of indexes. The cache stays unsealed, since other builds and tests use it too."""

import shutil
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from .cache import tool
from .jobs import Job


def sealed_copy(pagelend: Path, index: Path, work: Path) -> Path:
    """A copy of the index below `work`, sealed unless this build predates `seal`."""
    copy = work / index.name
    shutil.copytree(index, copy)
    if b"\n  seal " in tool(pagelend, "--help"):
        tool(pagelend, "seal", *copy.iterdir())
    return copy


@contextmanager
def sealed_indexes(pagelend: Path, jobs: Iterable[Job]) -> Iterator[dict[Path, Path]]:
    """Maps each of the jobs' indexes to a sealed copy, which goes away afterwards."""
    with tempfile.TemporaryDirectory(prefix="indexes-") as work:
        indexes = {job.index() for job in jobs}
        yield {index: sealed_copy(pagelend, index, Path(work)) for index in indexes if index}
