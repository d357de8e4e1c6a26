"""Jobs under a limit of cgroup v2, as Slurm and systemd set one."""

import pytest
from guest import AS_NOBODY, needs_the_agent, shell

pytestmark = needs_the_agent


@pytest.mark.parametrize("own_cgroups", [False, True], ids=["in one cgroup", "in cgroups below it"])
def test_two_jobs_share_one_limit(start_cluster, work, own_cgroups):
    """Each alone is larger than the limit, and the node has room for both."""
    cluster = start_cluster(1, "400M")
    shell(f"head -c 130M /dev/urandom >{work}/input")
    # Each holds its input until the other has its own too.
    run = " ".join(cluster.job(0, ["dd", "bs=130M", "iflag=fullblock", "status=none"]))
    limited = f"/sys/fs/cgroup/{work.name}"
    output = shell(
        f"""
        echo +memory >/sys/fs/cgroup/cgroup.subtree_control
        mkdir {limited}; echo 120M >{limited}/memory.max
        {f'echo +memory >{limited}/cgroup.subtree_control' if own_cgroups else ''}
        job() {{
            group={limited}{'/$1' if own_cgroups else ''}
            mkdir -p $group; echo 0 >$group/cgroup.procs; exec {AS_NOBODY} {run}
        }}
        cmp <(job a <{work}/input) <(job b <{work}/input | tee {work}/output) || echo differ
        cmp {work}/input {work}/output || true
        grep -w oom_kill {limited}/memory.events
        """
    )
    assert output == "oom_kill 0\n"
    assert (work / "output").stat().st_size == (work / "input").stat().st_size
