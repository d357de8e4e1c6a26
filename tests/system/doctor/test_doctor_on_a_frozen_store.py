"""`pagelend doctor` on a node whose disk does not answer."""

import re
import subprocess

from test_backing_disk import frozen, own_disk, real_node_on  # noqa: F401


def test_the_doctor_names_a_frozen_store(own_disk, make_site):  # noqa: F811
    site = real_node_on(own_disk, make_site)
    with frozen(own_disk):
        doctor = subprocess.Popen(site.command(0, "doctor"), stdout=subprocess.PIPE, text=True)
        report = doctor.communicate(timeout=60)[0]
    assert doctor.returncode == 1
    assert re.search("PROBLEM backing store .* has not answered", report), report
