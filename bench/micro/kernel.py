"""What a site has without pagelend: the kernel's own paging under a cgroup's limit."""

import os
import shutil
import tempfile
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cache import BUILD
from harness.jobs import Kraken2Mapped

from .figure import Figures
from .timing import seconds

LIMIT_BYTES = 64 << 20


@contextmanager
def limited_cgroup(parent: Path, limit_bytes: int = LIMIT_BYTES) -> Iterator[Path]:
    group = Path(tempfile.mkdtemp(prefix="pagelend-bench-", dir=parent))
    try:
        v2 = group / "memory.max"
        (v2 if v2.exists() else group / "memory.limit_in_bytes").write_text(str(limit_bytes))
        yield group
    finally:
        group.rmdir()


def cold_copy(index: Path, work: Path) -> Path:
    """Pages that anyone else had brought into the cache would not count against the limit."""
    copy = shutil.copytree(index, work / "index")
    for path in copy.iterdir():
        with open(path) as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return copy


def within(group: Path) -> list[str | Path]:
    """Runs a command there, with no read-ahead for its mappings."""
    enter: list[str | Path] = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', group / "cgroup.procs"]
    return [*enter, "env", f"LD_PRELOAD={BUILD / 'libadvise-random.so'}"]


def paging(options: Namespace) -> Figures:
    """kraken2 on a mapped index, from the disk that holds build/."""
    if not options.cgroup:
        raise RuntimeError("the kernel row needs --cgroup")
    job = Kraken2Mapped()
    with tempfile.TemporaryDirectory(dir=BUILD) as work, limited_cgroup(options.cgroup) as group:
        command = job.command(cold_copy(job.index(), Path(work)))
        wall_s = seconds(*within(group), *command, cwd=Path(work))
        if job.digest(Path(work)) != job.plain().digest:
            raise RuntimeError("kraken2 gave a wrong answer in the cgroup")
        counters = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
    yield "misses", int(counters["pgmajfault"])
    yield "s", wall_s
