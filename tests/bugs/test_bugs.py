"""Runs the cases of open bugs: the scripts in the folders below, which bugs.toml lists.

A case prints "right", "BUG", "missed" or "could not tell", and what it saw.
CONTROL=1 leaves its trigger out.
"""

import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
BUGS = tomllib.loads((HERE / "bugs.toml").read_text())
IN_GUEST = bool(os.environ.get("THROW_AWAY_MACHINE"))
# No process or mount outlasts its case, even if that hangs. The shell collects orphans.
APART = ["unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit $?', "sh"]
if IN_GUEST:
    APART = []  # Its cases need systemd, and it is thrown away.
HAS_CGROUP_V1 = ":memory:" in Path("/proc/self/cgroup").read_text()


def cases():
    for name, bug in BUGS.items():
        if (bug.get("needs") == "guest") == IN_GUEST:
            symptom = f"^Failed: BUG: .*{bug['symptom']}"
            lacks = bug.get("needs") == "cgroup v1" and not HAS_CGROUP_V1
            marks = [
                pytest.mark.open_bug(Path(name).name, symptom, bug.get("race", False)),
                pytest.mark.skipif(lacks, reason="needs cgroup v1"),
            ]
            yield pytest.param(name, marks=marks)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("name", cases())
def test_the_product_is_right(request, name):
    program = "/usr/bin/pagelend" if IN_GUEST else request.getfixturevalue("program")
    with tempfile.TemporaryDirectory(prefix="bug") as folder:
        os.chmod(folder, 0o755)
        done = subprocess.run(
            [*APART, "timeout", "-sINT", "-k30", "600", sys.executable, "-B", HERE / f"{name}.py"],
            env={
                **os.environ,
                "PAGELEND": program,
                "PAGELEND_ADVICE": "off",
                "PYTHONPATH": HERE / "kits",
            },
            cwd=folder,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            text=True,
        )
    print(done.stdout)
    if done.stdout.startswith("missed"):
        pytest.skip(f"the machine was too busy, and the trigger was {done.stdout}")
    if done.returncode != 0:
        pytest.fail(done.stdout.strip() or f"status {done.returncode}", pytrace=False)
