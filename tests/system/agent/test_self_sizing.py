"""Programs that limit themselves by the machine are told how to use lent memory, and then do."""

import json
import shutil
from pathlib import Path

import pytest
from pager_kit import MIB, run, run_job

from harness.jobs import Spades

JAVA = """
public class Heap {
  public static void main(String[] unused) {
    long[][] blocks = new long[4800][];
    for (int i = 0; i < blocks.length; ++i) java.util.Arrays.fill(blocks[i] = new long[8192], i);
    long sum = 0;
    for (long[] block : blocks) for (long value : block) sum += value;
    System.out.println(sum);
  }
}
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, memory="256M", disk="none", net_delay=0, always_borrow=True)


def test_java_in_a_cgroup_that_is_smaller_than_its_heap(cluster, work, in_cgroup):
    """The kernel would kill it if it took more than the cgroup's 160 MiB for its 300."""
    (work / "Heap.java").write_text(JAVA)
    assert run(["javac", work / "Heap.java"]).returncode == 0
    done, _ = run_job(cluster, work, ["sh", "-c", "java Heap; exit $?"], prefix=in_cgroup)
    assert done.returncode == 1 and "OutOfMemoryError" in done.stderr
    assert "give it -XmxSIZE" in done.stderr.splitlines()[-1]
    # Java maps all 123 MiB of its classes, and would be told that they do not fit.
    cluster.indexes = [Path(shutil.which("java")).resolve().parents[1] / "lib" / "modules"]
    done, report = run_job(cluster, work, ["java", "-Xmx1g", "Heap"], prefix=in_cgroup)
    assert (done.stdout, done.stderr) == (f"{8192 * sum(range(4800))}\n", "")
    assert report["faults"]["remote"] > 0 and report["peak_touched_bytes"] > 300 * MIB
    assert "-Xmx" not in json.dumps(report["notes"])


def test_a_java_that_succeeds_has_the_advice_only_in_its_report(cluster, work):
    done, report = run_job(cluster, work, ["java", "--version"])
    assert (done.returncode, done.stderr) == (0, "")
    assert "give it -XmxSIZE" in report["notes"][0]


def test_a_canu_that_gives_up_is_told_unless_it_has_the_option(cluster, work):
    (work / "canu").write_text("#!/usr/bin/perl\nexit 1;\n")
    (work / "canu").chmod(0o755)
    assert "give it maxMemory=GIGABYTES" in run_job(cluster, work, [work / "canu"])[0].stderr
    assert run_job(cluster, work, [work / "canu", "maxMemory=200"])[0].stderr == ""


def test_spades_on_a_machine_that_it_finds_too_small(start_cluster, work):
    cluster = start_cluster(6, memory="40M", disk="none", net_delay=0, always_borrow=True)
    (work / "meminfo").write_text("MemTotal: 500000 kB\n")
    small = ["unshare", "-m", "sh", "-c", 'mount --bind meminfo /proc/meminfo && exec "$@"', "sh"]
    job = Spades(scale=0.3)
    done, _ = run_job(cluster, work, [*small, *job.command(None)])
    assert done.returncode != 0 and "give it -m GIGABYTES" in done.stderr.splitlines()[-1]
    done, report = run_job(cluster, work, [*small, *job.command(None), "-m", "16"])
    assert (done.returncode, done.stderr) == (0, "")
    assert job.digest(work) == job.plain().digest and report["faults"]["remote"] > 0
