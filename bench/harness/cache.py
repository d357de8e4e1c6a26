"""Folders of inputs that are slow to make, so are made once and shared by all checkouts."""

import fcntl
import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

BUILD = Path(__file__).resolve().parents[2] / "build"
ROOT = Path(os.environ.get("PAGELEND_GENOMES", Path.home() / ".cache/pagelend")).resolve()


def cached(name: str, fill: Callable[[Path], object]) -> Path:
    """Returns the named folder, filling it first if nobody has. Safe across processes."""
    folder = ROOT / name
    folder.parent.mkdir(parents=True, exist_ok=True)
    done = ROOT / f"{name}.done"
    with open(ROOT / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not done.exists():
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            fill(folder)
            done.touch()
    return folder


def tool(*command: object, cwd: Path | None = None) -> bytes:
    """Runs a program quietly and returns its output. A failure carries its error text."""
    words = [str(word) for word in command]
    result = subprocess.run(words, cwd=cwd, capture_output=True, stdin=subprocess.DEVNULL)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(words)} failed:\n{result.stderr.decode()[-2000:]}")
    return result.stdout
