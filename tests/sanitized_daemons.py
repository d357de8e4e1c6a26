"""Pages jobs through daemons that ThreadSanitizer watches, with shards and serving threads.

scripts/sanitize.sh runs it. Jobs come from the ordinary build, since the sanitizer takes the
addresses that the agent needs.
"""

import json
import subprocess
from pathlib import Path

import pytest

from pagelend.cluster import Cluster

BUILD = Path(__file__).resolve().parents[1] / "build"


@pytest.mark.parametrize(
    "pattern, threads, data",
    [
        ("random", 8, "heap"),
        ("writes", 8, "heap"),
        ("sequential", 2, "heap"),
        ("random", 8, "index"),
    ],
)
def test_no_threads_race(tmp_path_factory, monkeypatch, pattern, threads, data):
    work = tmp_path_factory.mktemp("t")
    monkeypatch.setenv("PAGELEND_LANES", "4")
    monkeypatch.setenv("TSAN_OPTIONS", f"log_path={work}/found die_after_fork=0")
    walk = [BUILD / "pagelend-access", pattern, "48", str(threads), "3"]
    if data == "index":
        make = [BUILD / "pagelend-read-index", "make", work / "index", str(48 << 20)]
        for command in (make, [BUILD / "pagelend", "seal", work / "index"]):
            subprocess.run(command, check=True)
        walk.append(f"index={work}/index")
    options = {"memory": "32M", "disk": "none", "always_borrow": True, "workers": 2}
    with Cluster(BUILD / "thread/pagelend", work / "cluster", 3, **options) as cluster:
        run = [BUILD / "pagelend", "run", *cluster.target(0), "--scouts=off"]
        words = [*run, "--report", work / "report", "--", *walk]
        done = subprocess.run(list(map(str, words)), stdout=subprocess.DEVNULL, timeout=300)
        nodes = cluster.nodes()
    assert "".join(path.read_text() for path in work.glob("found.*")) == ""
    assert done.returncode == 0
    assert json.loads((work / "report").read_text())["by_shards"] > 0
    assert sum(node["worker_tasks"] for node in nodes) > 0
