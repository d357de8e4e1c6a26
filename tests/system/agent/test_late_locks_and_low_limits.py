"""A mapping that is locked once it has become writable, and a small program under a low limit."""

import pytest
from pager_kit import MIB, run, run_job
from test_threaded_hooks import build

pytestmark = pytest.mark.usefixtures("named_indexes")

LOCKS = """
int main() {
  char* table = mmap(0, 4 << 20, PROT_READ, MAP_PRIVATE, open("table", O_RDONLY), 0);
  if (mprotect(table, 4 << 20, PROT_READ | PROT_WRITE) || mlock(table, 32768)) return 1;
  if (write(open("table", O_WRONLY), "new!", 4) != 4) return 2;
  printf("%.4s", table);
}
"""

LOCKS_PARTS = """
int main() {
  char* table = mmap(0, 64 << 20, PROT_READ, MAP_PRIVATE, open("table", O_RDONLY), 0);
  if (mlock(table + 4096, 8192) || mprotect(table, 8192, PROT_READ | PROT_WRITE)) return 1;
  if (mprotect(table + 16384, 8192, PROT_READ | PROT_WRITE) || mlock(table + 12288, 8192)) return 2;
  for (int at = 0; at < 6 * 4096; at += 4096) {
    if (pwrite(open("table", O_WRONLY), "n", 1, at) != 1) return 3;
    putchar(table[at]);
  }
}
"""

LOCKS_ALL = """
int main() {
  char text[4096];
  if (mlockall(MCL_CURRENT)) return 1;
  return write(1, text, read(open("/proc/self/status", O_RDONLY), text, sizeof text)) <= 0;
}
"""


@pytest.mark.parametrize("is_job", [False, True])
def test_a_mapping_that_is_made_writable_and_locked_is_a_copy(start_cluster, work, is_job):
    (work / "table").write_bytes(b"old!" * MIB)
    command = [build(work, LOCKS)]
    if is_job:
        command = start_cluster(1, memory="48M", disk="none").job(0, command)
    done = run(command, cwd=work)
    assert done.returncode == 0, done.stderr
    assert done.stdout == "old!", "the locked page shows a later write"


@pytest.mark.parametrize("is_job", [False, True])
def test_a_small_program_runs_under_a_low_limit_of_data(cluster, work, is_job):
    command = ["bash", "-c", "(ulimit -d 8000; /bin/true); echo $?"]
    done = run_job(cluster, work, command)[0] if is_job else run(command)
    assert (done.returncode, done.stdout) == (0, "0\n"), done.stderr


def test_a_program_without_room_for_the_agent_says_that_it_is_not_paged(cluster, work):
    done, _ = run_job(cluster, work, ["bash", "-c", "(ulimit -v 11000; /bin/echo right)"])
    assert (done.returncode, done.stdout) == (0, "right\n"), done.stderr
    assert "runs outside the node's memory limit" in done.stderr


@pytest.mark.parametrize("is_job", [False, True])
def test_partly_locked_pages_of_an_index_show_no_write(cluster, work, is_job):
    (work / "table").write_bytes(b"o" * 64 * MIB)
    command = [build(work, LOCKS_PARTS)]
    done = run(cluster.job(0, command) if is_job else command, cwd=work)
    assert (done.returncode, done.stdout) == (0, "oooooo" if is_job else "nonnon"), done.stderr


def test_mlockall_spends_nothing_on_the_agents_data(start_cluster, work):
    cluster = start_cluster(1, memory="64M", disk="none")
    done, _ = run_job(cluster, work, [build(work, LOCKS_ALL)])
    assert 0 < int(done.stdout.split("VmLck:")[1].split()[0]) * 1024 < MIB
