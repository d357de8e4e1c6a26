"""A job removes an index on NFS that it has just used, and the folder with it."""

import subprocess

import pytest
import test_nfs
import test_nfs_mounts_and_seals as kit
from guest import needs_the_agent, shell
from test_nfs import EXPORT, OWNER, user

pytestmark = needs_the_agent
server, nfs, cluster, slow_link = kit.server, kit.nfs, kit.cluster, test_nfs.slow_link

CLEANS_UP = """
import mmap, os, shutil, sys
for number, folder in enumerate(sys.argv[1:]):
    with open(folder + "/index", "rb", 0) as file:
        if number % 2:
            file.read(1 << 20)
        else:
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as index:
                index[: 1 << 20]
    os.unlink(file.name)
    try:
        (shutil.rmtree if number & 2 else os.rmdir)(folder)
    except OSError as error:
        print(number, error)
"""
REMOVES = """
import os, sys
print(flush=True)
input()
os.unlink(sys.argv[1] + "/index")
try:
    os.rmdir(sys.argv[1])
except OSError as error:
    print(error)
"""


def test_the_folder_of_a_closed_index_can_be_removed(nfs, cluster, slow_link):
    names = [str(number) for number in range(8)]
    for name in names:
        shell(f"install -d -o {OWNER} {EXPORT / name}")
        kit.write_index(EXPORT / name / "index")
    job = cluster.job(0, ["/usr/bin/python3", "-c", CLEANS_UP, *(nfs / name for name in names)])
    job[2:2] = ["--index", nfs]
    assert subprocess.check_output(job, text=True, timeout=300, **user(OWNER)) == ""
    assert cluster.nodes()[0]["index_read_bytes"] > 0


@pytest.mark.open_bug("closed-index-cannot-be-removed", "Directory not empty", race=True)
def test_a_program_outside_the_job_can_remove_it_too(nfs, cluster, slow_link):
    shell(f"install -d -o {OWNER} {EXPORT / 'used'}")
    kit.write_index(EXPORT / "used/index")
    reads = "import sys; open(sys.argv[1], 'rb', 0).read(1 << 20); print(flush=True); input()"
    command = cluster.job(0, ["/usr/bin/python3", "-c", reads, nfs / "used/index"])
    command[2:2] = ["--index", nfs]
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE) | user(OWNER)
    remove = ["/usr/bin/python3", "-c", REMOVES, nfs / "used"]
    with subprocess.Popen(remove, **pipes) as remover:
        assert remover.stdout.readline()
        with subprocess.Popen(command, **pipes | {"stdout": remover.stdin}) as job:
            error = remover.stdout.readline().decode().strip()
            job.communicate(b"\n", 300)
    assert job.returncode == 0 and cluster.nodes()[0]["index_read_bytes"] > 0
    assert not error, error
