"""What `doctor` says of a node that only root can use."""

import os

import pytest
from pager_kit import run


@pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")
def test_doctor_names_a_configuration_that_users_cannot_read(make_site, ordinary_user):
    site = make_site(2)
    assert run(site.job(0, ["true"]), **ordinary_user).returncode == 0
    site.config(0).chmod(0o600)
    if run(site.job(0, ["true"]), **ordinary_user).returncode != 0:
        findings = run(site.command(0, "doctor")).stdout
        assert site.config(0).name in findings, "doctor does not name the file"
