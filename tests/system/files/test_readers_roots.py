"""A reader of an index that has changed its root, and so has no way to its node's socket."""

import os

import pytest
import test_index_reads as reads
from pager_kit import run
from reads_kit import damage
from test_threaded_hooks import build

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
cluster, index = reads.cluster, reads.index

STAGE = """
static void* rest(void* unused) { return (void*)(long)pause(); }
int main(int count, char** words) {
  char byte;
  const int file = open("index", O_RDONLY);
  if (count > 1) pthread_create(&thread, 0, rest, 0);
  return chroot(".") || %s || puts("whole") < 0;
}
"""


def run_script(cluster, work, use, words=""):
    script = f"{build(work, STAGE % use)} {words} | cat >tmp && mv tmp result"
    return run(cluster.job(0, ["sh", "-c", script]), cwd=work)


@pytest.mark.parametrize("words", ["", "threads"])
def test_a_process_that_is_cut_off_ends_all_of_its_job(cluster, index, work, words):
    damage(cluster, index, 5 << 20)
    done = run_script(cluster, work, "pread(file, &byte, 1, 5 << 20) != 1", words)
    assert (done.returncode, (work / "result").exists()) == (125, False), done.stderr
    assert "could not be read" in done.stderr and "cannot reach its node" in done.stderr


@pytest.mark.open_bug("cut-off-process-dies-alone", "ended: .*cannot reach its node")
def test_it_maps_an_index(cluster, index, work):
    done = run_script(cluster, work, "mmap(0, 1 << 22, PROT_READ, MAP_SHARED, file, 0) == NULL")
    assert done.returncode == 0, done.stderr
    assert (work / "result").read_text() == "whole\n"
