"""What the cases of scouts, runners and lines share."""
import json
from pathlib import Path
from typing import Any

import kit

NODES = "--nodes 7 --memory 64M --disk none"


def job(
    command: str, options: str = "", before: str = "", limit: float = 60
) -> tuple[kit.Result, dict[str, Any]]:
    """Runs a job on node 0. Returns its result and its report, which is empty if it left none."""
    report = Path("report.json")
    report.unlink(missing_ok=True)
    result = kit.sh(
        f"ulimit -c 0; {before} {kit.RUN} {options} --report {report} -- {command}", limit
    )
    return result, json.loads(report.read_text() or "{}") if report.exists() else {}


def need_lines(report: dict[str, Any]) -> None:
    if report["lines"]["patched_loads"] == 0:
        raise kit.Missed("the job got no lines")
