"""Jobs get the right bytes from lenders that serve on threads, whatever the load."""

import subprocess

import pytest

from pager_kit import run_job


@pytest.mark.parametrize(
    "verb, faults",
    [("chase", {}), ("look-up", {"jitter": "200us"}), ("update", {"loss": 0.01, "repeat": 0.05})],
)
def test_a_table_gives_its_plain_answer(start_cluster, work, built_program, verb, faults):
    command = [built_program.parent / "pagelend-table", verb, "40", "8", "12000", "1"]
    subprocess.run(command, cwd=work, check=True)
    plain = (work / "answer").read_text()
    (work / "answer").unlink()
    cluster = start_cluster(4, memory="24M", disk="none", workers=2)
    for node in (0, 1):
        cluster.fault(node, **faults)
    done, report = run_job(cluster, work, command)
    assert (done.returncode, (work / "answer").read_text()) == (0, plain)
    assert report["faults"]["remote"] > 0
    owner, *lenders = cluster.nodes()
    assert sum(lender["worker_tasks"] for lender in lenders) > 0
    assert owner["wire"]["damaged"] == owner["owner"]["rejected"] == 0
