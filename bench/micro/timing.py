"""Times one command from outside."""

import time
from pathlib import Path

from harness.cache import tool


def seconds(*command: object, cwd: Path | None = None) -> float:
    began = time.monotonic()
    tool(*command, cwd=cwd)
    return time.monotonic() - began
