"""What a user or a sandbox must not gain through pagelend."""

import grp
import os
import sys

import pytest
from heap_job import heap_job
from pager_kit import (
    MIB,
    PROTOCOL_VERSION,
    TIMEOUT,
    copy_job_program,
    open_files,
    run,
    run_job,
    start_job,
)
from test_ahead import status_of
from test_neighbours import KINDS

from pagelend.cluster import wait_for

bug = pytest.mark.open_bug
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")


PASSAGE = "/proc/self/fd/1001"
NOT_SERVED = "this socket serves only the processes of running jobs"


def sandbox_of(cluster, work):
    """It hides the node's folder. Its node.toml leads to the descriptor that the agent needs."""
    (work / "jobs.sock").symlink_to(PASSAGE)
    (work / "node.toml").write_text(f'hosts = "localhost"\nrun_dir = "{work}"\n')
    return ["bwrap", "--dev-bind", "/", "/", "--tmpfs", cluster.dir]


def test_a_sandbox_inside_a_job_starts_no_other_job(cluster, work, ordinary_user):
    inner = ["env", "PAGELEND_JOB=", cluster.program, "run", "--config", "node.toml", "--", "true"]
    done, _ = run_job(cluster, work, [*sandbox_of(cluster, work), *inner], **ordinary_user)
    assert cluster.nodes()[0]["jobs_started"] == 1, "the sandbox has started a job"
    assert done.stderr.startswith("pagelend: ") and NOT_SERVED in done.stderr


def test_a_sandbox_in_a_job_of_root_removes_no_pin(cluster, work):
    (work / "index").write_bytes(os.urandom(MIB))
    cluster.call("preload", *cluster.target(0), "--pin", work / "index")
    unpin = [cluster.program, "preload", "--config", "node.toml", "--unpin", "index"]
    done, _ = run_job(cluster, work, [*sandbox_of(cluster, work), *unpin])
    assert done.returncode == 1 and NOT_SERVED in done.stderr
    unpin = [cluster.program, "preload", *cluster.target(0), "--unpin", work / "index"]
    assert "removed 1 pin" in run(unpin).stdout


def test_a_sandbox_is_served_only_with_its_jobs_token_under_each_daemon(start_cluster, work):
    """On the socket for jobs, root may read without a job, as a mount does."""
    script = f"""
import os, socket, struct
def ask(kind, token):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as node:
        node.connect("{PASSAGE}")
        words = int(token[:16], 16), int(token[16:], 16)
        node.send(struct.pack("IIQQQQ", kind, {PROTOCOL_VERSION}, *words, 0, 0))
        return struct.unpack_from("I", node.recv(4096))[0]
def check():
    own = os.environ["PAGELEND_JOB"]
    assert ask({KINDS.index("want_device")}, own) == {KINDS.index("accepted")}
    assert ask({KINDS.index("want_reads")}, "0" * 32) == {KINDS.index("refused")}
    assert ask({KINDS.index("start")}, own) == {KINDS.index("refused")}
check()
print("ready", os.getpid(), flush=True)
os.read(0, 1)
check()
"""
    cluster = start_cluster(1, memory="64M", disk="none", restart_wait="5m")
    job, _ = start_job(cluster, [*sandbox_of(cluster, work), sys.executable, "-c", script])
    with job:
        for _ in range(2):
            cluster.kill_daemon(0)
            cluster.restart(0)
        assert job.communicate("\n", TIMEOUT) == ("", "")
    assert job.returncode == 0


def test_only_root_and_the_userfaultfd_group_start_paged_jobs(make_site, ordinary_user):
    site = make_site(1, userfaultfd_group=61000)
    job = site.job(0, [sys.executable, "-c", "assert (b'x' * (64 << 20)).count(b'x') == 64 << 20"])
    refused = run(job, **ordinary_user)
    assert refused.returncode == 125 and "only members of group 61000" in refused.stderr
    assert site.nodes()[0]["jobs_started"] == 0
    for member in ({"group": 61000}, {"extra_groups": [61001, 61000]}):
        assert run(job, **{**ordinary_user, **member}).returncode == 0
    assert run(job).returncode == 0
    assert site.nodes()[0]["jobs_started"] == 3


def test_a_userfaultfd_group_is_found_by_its_name(make_site, ordinary_user):
    site = make_site(1, userfaultfd_group=grp.getgrgid(0).gr_name)
    assert "only members of group 0" in run(site.job(0, ["true"]), **ordinary_user).stderr
    site.configure(0, userfaultfd_group="no such group")
    done = run(site.command(0, "node"))
    assert done.returncode != 0 and "the name of a group on this machine" in done.stderr


def test_locked_memory_stays_out_of_the_store(cluster):
    script = """
import ctypes, mmap, os
heap = mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE)
if ctypes.CDLL(None).mlock(ctypes.byref(ctypes.c_char.from_buffer(heap)), len(heap)) == 0:
    for _ in range(4096):
        heap.write(b"terces a"[::-1] + os.urandom(8184))
print("ready", os.getpid(), flush=True)
os.read(0, 1)
"""
    with heap_job(cluster.job(0, [sys.executable, "-c", script])):
        store, files = str(cluster.store_dir(0)), open_files(f"/proc/{cluster.daemon(0)}")
        kept = [link for link, name, _ in files if name.startswith(store) and link.is_file()]
        stored = b"".join(link.read_bytes() for link in kept)
    assert len(stored) - stored.count(0) > 8 * MIB
    assert stored.count(b"a secret") == 0


@pytest.mark.parametrize(
    "at_once",
    [False, pytest.param(True, marks=bug("thread-keeps-root", "is still root", race=True))],
)
def test_no_thread_stays_root_after_a_raw_setuid(cluster, built_program, work, at_once):
    script = """
import ctypes, os
heap = b"x" * (32 << 20)
assert ctypes.CDLL("./job_raw_library").raw_call(105, 65534) == 0
print("ready", os.getpid(), flush=True)
os.read(0, 1)
assert heap.count(b"x") == len(heap)
"""
    copy_job_program(built_program, work, "raw_library")
    with heap_job(cluster.job(0, [sys.executable, "-c", script]), cwd=work) as job:

        def has_no_root():
            tasks = os.listdir(f"/proc/{job.pid}/task")
            return all(status_of(task).get("Uid") == ["65534"] * 4 for task in tasks)

        assert len(os.listdir(f"/proc/{job.pid}/task")) > 1
        assert not at_once or has_no_root(), "a thread is still root"
        wait_for(has_no_root, "the agent's thread to follow", TIMEOUT)
    assert job.process.returncode == 0
