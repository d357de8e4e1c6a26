"""`pagelend doctor` on a node whose disk does not answer."""

import subprocess

import pytest
from test_backing_disk import frozen, own_disk, real_node_on  # noqa: F401

from pagelend.cluster import wait_for


@pytest.mark.open_bug("doctor-hangs-on-a-frozen-store", symptom="for a word about the store")
def test_the_doctor_names_a_frozen_store(own_disk, make_site, work):  # noqa: F811
    site = real_node_on(own_disk, make_site)
    report = work / "report"
    doctor = None
    try:
        with frozen(own_disk), report.open("w") as output:
            doctor = subprocess.Popen(site.command(0, "doctor"), stdout=output)
            wait_for(lambda: "backing store" in report.read_text(), "a word about the store", 10)
    finally:
        if doctor:
            doctor.wait(timeout=60)
    assert doctor.returncode == 1
