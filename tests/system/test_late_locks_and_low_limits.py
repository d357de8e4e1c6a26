"""A mapping that is locked once it has become writable, and a small program under a low limit."""

import pytest
from pager_kit import MIB, run, run_job
from test_threaded_hooks import build

LOCKS = """
int main() {
  char* table = mmap(0, 4 << 20, PROT_READ, MAP_PRIVATE, open("table", O_RDONLY), 0);
  if (mprotect(table, 4 << 20, PROT_READ | PROT_WRITE) || mlock(table, 32768)) return 1;
  if (write(open("table", O_WRONLY), "new!", 4) != 4) return 2;
  printf("%.4s", table);
}
"""

FOLLOWS = pytest.mark.open_bug("late-locked-copy-follows-the-file", "shows a later write")
ENDS = pytest.mark.open_bug("low-ulimit-ends-the-job", "ended: a process cannot be paged")


@pytest.mark.parametrize("is_job", [False, pytest.param(True, marks=FOLLOWS)])
def test_a_mapping_that_is_made_writable_and_locked_is_a_copy(start_cluster, work, is_job):
    (work / "table").write_bytes(b"old!" * MIB)
    command = [build(work, LOCKS)]
    if is_job:
        command = start_cluster(1, memory="48M", disk="none").job(0, command)
    done = run(command, cwd=work)
    assert done.returncode == 0, done.stderr
    assert done.stdout == "old!", "the locked page shows a later write"


@pytest.mark.parametrize("is_job", [False, pytest.param(True, marks=ENDS)])
def test_a_small_program_runs_under_a_low_limit_of_data(cluster, work, is_job):
    command = ["bash", "-c", "(ulimit -d 8000; /bin/true); echo $?"]
    done = run_job(cluster, work, command)[0] if is_job else run(command)
    assert (done.returncode, done.stdout) == (0, "0\n"), done.stderr
