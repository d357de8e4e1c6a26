"""A program's own seccomp filter binds the agent's hooks too."""

import pytest
from pager_kit import run, run_job, was_paged

OPEN_BUG = pytest.mark.xfail(strict=True, reason="each hook masks signals, and some give advice")


@pytest.mark.parametrize(
    "calls", ["opening_files", pytest.param("masking_or_advising", marks=OPEN_BUG)]
)
def test_a_program_overflows_its_node_under_a_filter_against(start_cluster, work, scenarios, calls):
    """The node is large enough to leave its memory with the kernel at first."""
    cluster = start_cluster(4, memory="64M", disk="none", net_delay=0)
    command = [scenarios, f"overflow_without_{calls}"]
    assert run(command).stdout == "passed\n"
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")
    assert was_paged(report)
