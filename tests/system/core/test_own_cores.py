"""A lender whose own job wants its only core serves little, and lends again afterwards."""

import os
import subprocess
import sys
import time

from pagelend.cluster import wait_for


def test_a_lender_leaves_its_core_to_its_own_job(start_cluster, built_program):
    cluster = start_cluster(3, memory="64M", disk="none")
    core = {max(os.sched_getaffinity(0))}
    os.sched_setaffinity(cluster.nodes()[0]["pid"], core)

    def lender():
        return cluster.nodes()[0]

    def served_a_second():
        before, began = lender()["lender"]["served"], time.monotonic()
        time.sleep(1)
        return (lender()["lender"]["served"] - before) / (time.monotonic() - began)

    walk = [built_program.with_name("pagelend-access"), "random", 90, 8, 600]
    borrower = subprocess.Popen(cluster.job(2, walk), stdout=subprocess.DEVNULL)
    spin = cluster.job(0, [sys.executable, "-c", "while True: pass"])
    try:
        wait_for(lambda: lender()["hosted_bytes"] > 8 << 20, "hosted pages")
        own = subprocess.Popen(spin, preexec_fn=lambda: os.sched_setaffinity(0, core))
        try:
            wait_for(lambda: served_a_second() < 1500, "the lender to serve less", timeout=10)
        finally:
            own.terminate()
            own.wait()
        wait_for(lambda: lender()["weight_bytes"] > 16 << 20, "an offer")
        assert borrower.poll() is None
    finally:
        borrower.terminate()
        borrower.wait()
