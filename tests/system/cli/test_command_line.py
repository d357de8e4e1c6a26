"""Odd words, wrong arguments and interruptions on the command line."""

import os
import signal
import subprocess

import pytest
from pager_kit import MIB, TIMEOUT, run

from pagelend.cluster import wait_for


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, memory="16M", disk="none")


@pytest.mark.parametrize("mark", [["--"], []])
def test_a_job_gets_its_arguments_exactly(cluster, program, mark):
    words = ["[a-z]", "[a,b]", "[]", "[[x]]", "", "--", "++", "%%", "-h", "--node", "seal", "'a b'"]
    command = ["printf", "<%s>", *words]
    done = run([program, "run", *cluster.target(0), *mark, *command])
    assert done.stdout == "".join(f"<{word}>" for word in words)


@pytest.mark.parametrize("option", ["--memory=1x", "--report=/dev/full", "--report=/no/where"])
def test_a_failure_of_run_is_not_taken_for_the_commands(cluster, program, option):
    done = run([program, "run", *cluster.target(0), option, "--", "true"])
    assert done.returncode == 125 and done.stderr.startswith("pagelend: ")


def test_output_that_cannot_be_written_is_an_error(cluster, program):
    with open("/dev/full", "w") as full:
        create = [program, "volume", "create", *cluster.target(0), "v", "1M"]
        assert subprocess.run(create, stdout=full).returncode == 1


def test_seal_takes_a_name_in_brackets(program, work):
    (work / "[a,b]").write_bytes(b"index")
    assert run([program, "seal", "[a,b]"], cwd=work).stdout.endswith("  [a,b]\n")


def test_seal_goes_on_past_a_folder_that_it_cannot_read(program, work, ordinary_user):
    make = "mkdir index index/lost+found; chmod 0 index/lost+found; head -c 1M /dev/zero >index/a"
    assert run(["sh", "-c", make], **ordinary_user).returncode == 0
    done = run([program, "seal", "index"], **ordinary_user)
    (work / "index" / "lost+found").chmod(0o700)
    assert done.returncode == 1 and "cannot read index/lost+found" in done.stderr
    assert done.stdout.endswith("  index/a\n")


def test_an_interrupted_seal_leaves_nothing(program, work):
    (work / "huge").touch()
    os.truncate(work / "huge", MIB * MIB)
    with subprocess.Popen([program, "seal", work / "huge"]) as seal:
        wait_for(lambda: len(os.listdir(work)) == 2, "the draft")
        seal.terminate()
        assert seal.wait(TIMEOUT) == -signal.SIGTERM
    assert os.listdir(work) == ["huge"]


def test_seal_takes_no_empty_word_for_the_working_folder(program, work):
    (work / "index").write_bytes(b"x" * (1 << 20))
    done = subprocess.run([program, "seal", ""], cwd=work, capture_output=True, text=True)
    assert [path.name for path in work.iterdir()] == ["index"]
    assert done.returncode == 1 and "an empty word" in done.stderr
