"""What all tests share. PAGELEND names the program, by default build/pagelend."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from open_bugs import pytest_configure, pytest_runtest_makereport  # noqa: F401

REPOSITORY = Path(__file__).resolve().parents[1]

# Tests use the kits in tests/system, and each other's helpers across its folders.
SYSTEM = REPOSITORY / "tests" / "system"
sys.path += sorted({str(file.parent) for file in SYSTEM.rglob("*.py")})


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(specs):
    """One test's container would copy the others' mounts, and keep those file systems alive."""
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode == 0:
        for spec in specs:
            spec.python = f"unshare --mount {sys.executable} -B"


@pytest.fixture(scope="session")
def built_program():
    return Path(os.environ.get("PAGELEND", REPOSITORY / "build" / "pagelend")).resolve()


@pytest.fixture(scope="session")
def program(built_program):
    """The program, installed where every user can run it, and where a rebuild does not touch it."""
    with tempfile.TemporaryDirectory(prefix="pagelend-") as prefix:
        os.chmod(prefix, 0o755)
        install = ["cmake", "--install", built_program.parent, "--prefix", prefix]
        subprocess.run(install, check=True, stdout=subprocess.DEVNULL)
        yield Path(prefix) / "bin" / "pagelend"
