"""A thread of the daemon fetches a process's lines, and its program cannot tell."""

import pytest
from pager_kit import TIMEOUT, run, start_job
from test_lines import as_plain_run, job, lending  # noqa: F401

from pagelend.cluster import wait_for

pytestmark = pytest.mark.usefixtures("named_indexes")


@pytest.fixture(autouse=True)
def forced(monkeypatch):
    monkeypatch.setenv("PAGELEND_LANES", "2")


@pytest.mark.parametrize("scenario", ["probes", "probes_a_mapped_file", "writes_beside_readers"])
def test_it_serves_a_program_that(lending, job, scenario):  # noqa: F811
    assert run([job, "makes_the_table"], cwd=job.parent).returncode == 0
    lines = as_plain_run(lending, job, scenario)["lines"]
    assert 0 < lines["by_thread"] < lines["fetched"]


def test_lenders_that_it_knows_may_die(lending, job):  # noqa: F811
    def fetched():
        return lending.nodes()[0].get("owner", {}).get("fetched_lines", 0)

    running, _ = start_job(lending, [job, "probes_until_told"])
    wait_for(lambda: fetched() > 30_000, "lines", TIMEOUT)
    lending.kill(1, 2)
    before = fetched()
    wait_for(lambda: fetched() > before + 10_000, "more lines", TIMEOUT)
    assert running.communicate("\n", TIMEOUT) == ("passed\n", "")
