"""A local cluster that an ordinary user has started."""

import os
import subprocess
import tempfile

import pytest

USER = 61001
# Only this mount namespace has a device that is open to the user.
SCRIPT = """
mkdir dev && mount -t tmpfs none dev
mknod dev/faults c $(stat -c '0x%t 0x%T' /dev/userfaultfd)
chown $USER_ID . dev/faults && mount --bind dev/faults /dev/userfaultfd
as_user="setpriv --reuid $USER_ID --regid $USER_ID --clear-groups"
trap '$as_user "$0" cluster down --dir c' EXIT
$as_user "$@" "$0" cluster up --dir c --nodes 3 --memory 16M --disk none >&2
$as_user "$0" run --dir c --node 0 -- /usr/bin/python3 -c 'print((b"ab" * 2**24).count(b"b"))'
"""


def check_a_job(program, *rights):
    if os.geteuid() != 0:
        pytest.skip("needs root")
    with tempfile.TemporaryDirectory() as folder:
        done = subprocess.run(
            ["unshare", "--mount", "sh", "-ec", SCRIPT, program, *rights],
            cwd=folder,
            env={**os.environ, "USER_ID": str(USER)},
            capture_output=True,
            text=True,
            timeout=300,
        )
    assert (done.returncode, done.stdout) == (0, f"{2**24}\n"), done.stderr


@pytest.mark.open_bug("users-cluster-pages-nothing", r"CAP_SYS_PTRACE.*cannot set up its userfault")
def test_a_user_who_can_open_the_device_has_jobs_paged(program):
    check_a_job(program)


def test_a_user_who_may_also_trace_has_jobs_paged(program):
    check_a_job(program, "--inh-caps", "+sys_ptrace", "--ambient-caps", "+sys_ptrace")
