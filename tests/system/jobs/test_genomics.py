"""Debian's genomics programs overflow their node and still give the answer of a plain run."""

import time

import pytest

from harness import proc
from harness.cluster import daemons
from harness.jobs import Bwa, Kraken2, Kraken2Mapped, Megahit, Minimap2, Spades
from harness.running import RunningJob

NODES = 9
# The indexes have their full size. The assemblers have smaller genomes, so smaller nodes.
JOBS = [
    (Kraken2(scale=0.1), 64),
    (Kraken2(threads=2), 64),  # A thread takes 10,000 pairs at a time.
    (Kraken2Mapped(scale=0.1), 64),
    (Kraken2Mapped(threads=2), 64),
    *((Bwa(scale=0.2, threads=threads), 64) for threads in (1, 4)),
    *((Minimap2(scale=0.2, threads=threads), 64) for threads in (1, 4)),
    *((Megahit(scale=0.25, threads=threads), 24) for threads in (1, 4)),
    *((Spades(scale=0.3, threads=threads), 40) for threads in (1, 4)),
]


@pytest.mark.parametrize(("job", "mib"), JOBS, ids=[job.name for job, _ in JOBS])
def test_right_answer_within_the_memory_limit(start_cluster, job, mib):
    cluster = start_cluster(NODES, memory=f"{mib}M", disk="hdd")
    node = daemons(cluster)[0]
    running = RunningJob(cluster, 0, job)
    peak = 0
    while running.running():
        peak = max(peak, proc.page_data_bytes(node + proc.family(running.pid)))
        time.sleep(0.02)
    report = running.finish().report
    limit = mib << 20
    assert limit / 4 < peak <= limit * 1.005
    assert report["peak_resident_bytes"] <= limit
    if isinstance(job, Spades):  # It maps files that it has just written, which no lender has.
        read_again = report["faults"]["disk"] - report["first_reads"]
        assert read_again < report["faults"]["remote"] / 10
    else:
        assert report["faults"]["remote"] > report["faults"]["disk"]


def victims(cluster):
    """The fullest lender and the coordinator, once node 0 has borrowed and does not coordinate."""
    status = cluster.status()
    hosted = {node["id"]: node["hosted_bytes"] for node in status["nodes"][1:]}
    if sum(hosted.values()) < 20 << 20 or not status["coordinator"]:
        return set()
    return {max(hosted, key=hosted.get), status["coordinator"]}


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize(
    "job",
    [Kraken2(scale=0.25), Kraken2Mapped(scale=0.25), Spades(scale=0.6)],
    ids=lambda job: job.program,
)
def test_losing_a_lender_and_the_coordinator_changes_no_output(start_cluster, job, fault):
    cluster = start_cluster(NODES, memory="48M", disk="hdd")
    running = RunningJob(cluster, 0, job)
    while not (lost := victims(cluster)) and running.running():
        time.sleep(0.05)
    assert lost, "the job ended without borrowing 20 MiB"
    getattr(cluster, fault)(*lost)
    assert running.running(), "the fault came too late to test anything"
    if fault == "pause":  # They wake with pages that have changed since.
        time.sleep(2)
        cluster.resume(*lost)
    assert running.finish().report["faults"]["remote"] > 0
