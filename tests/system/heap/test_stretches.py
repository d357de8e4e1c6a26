"""Clean pages leave together with the holes between them, and their program cannot tell."""

import re
from pathlib import Path

import pytest
from pager_kit import run_job

SOURCE = Path(__file__).resolve().parents[2] / "jobs" / "stretch_scenarios.cc"
SCENARIOS = re.findall(r"^SCENARIO\((\w+)\)", SOURCE.read_text(), re.MULTILINE)


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    monkeypatch.setenv("PAGELEND_LANES", "4")
    return start_cluster(4, memory="16M", disk="none", net_delay=0, always_borrow=True)


def staged_in_stretches(cluster, work, command):
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert report["by_shards"] > 0
    return report["evicted_in_stretches"]


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(cluster, scenarios, work, name):
    has_swap = len(Path("/proc/swaps").read_text().splitlines()) > 1
    assert (staged_in_stretches(cluster, work, [scenarios, name]) == 0) == has_swap


def test_a_process_with_a_limit_on_its_addresses_goes_without(cluster, scenarios, work):
    command = ["prlimit", f"--as={1 << 40}", scenarios, "overflow_and_write_into_stretches"]
    assert staged_in_stretches(cluster, work, command) == 0
