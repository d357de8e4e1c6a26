"""What ordinary users get from `status` and `jobs` beside each other."""

import contextlib
import json
import os
import socket
import subprocess

import pytest
from heap_job import heap_command, heap_job

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")

SECRET = ["/usr/bin/env", 'A=\\","uid":65534', "PATIENT=17", *heap_command(4)]


def ask(site, verb, uid):
    """A connection of that user's, with the request sent."""
    connection = socket.socket(socket.AF_UNIX)
    os.seteuid(uid)
    try:
        connection.connect(str(site.dir / "run0/admin.sock"))
    finally:
        os.seteuid(0)
    connection.sendall(json.dumps({"verb": verb}).encode() + b"\n")
    connection.settimeout(60)
    return connection


def answer_of(connection):
    with connection, connection.makefile() as lines:
        return lines.readline()


def test_a_user_sees_no_other_users_command(make_site, ordinary_user):
    def commands(**user):
        jobs = json.loads(site.call(0, "jobs", "--json", **user))
        return {job["uid"] == 0: job["command"] for job in jobs}

    site = make_site(2)
    own = ["env", "MINE=1", *heap_command(4)]
    with heap_job(site.job(1, SECRET)), heap_job(site.job(0, own), **ordinary_user):
        seen = until_both(lambda: commands(**ordinary_user))
        assert seen[True] == "env" and seen[False].startswith("env MINE=1")
        assert "PATIENT" in until_both(commands)[True]


def until_both(look):
    """A busy node can miss a survey."""
    for _ in range(50):
        with contextlib.suppress(subprocess.CalledProcessError):
            if len(seen := look()) == 2:
                return seen
    pytest.fail("the jobs are not listed")


def test_nor_in_a_nodes_own_status(make_site):
    site = make_site(1)
    with heap_job(site.job(0, SECRET)):
        status = json.loads(answer_of(ask(site, "status", 65534)))["result"]
    assert [job["command"] for job in status["job_list"]] == ["env"]


def test_one_users_requests_shut_nobody_out(make_site):
    site = make_site(2)
    site.daemons[1].kill()  # So a survey lasts.
    connections = [ask(site, "survey", uid) for uid in [1001] * 24 + list(range(1002, 1014))]
    answers = [json.loads(answer_of(each)) for each in connections]
    assert [len(answer["result"]["statuses"]) for answer in answers] == [2] * 36
