"""The path of a program's working folder in a mount, when its release is replaced."""

import os
import subprocess
import sys

import pytest
import test_mount
import test_mount_changes as changes
from pager_kit import TIMEOUT, run
from test_mount_changes import USER, shell

pytestmark = test_mount.pytestmark
cluster, source = test_mount.cluster, test_mount.source
unsealed, mount_on = changes.unsealed, changes.mount_on


@pytest.fixture
def work_in():
    """work_in(folder) starts a program there, and gives what says its `getcwd`."""
    programs = []

    def start(folder, **who):
        command = ["sh", "-c", 'cd "$0" && echo && exec sleep infinity', folder]
        programs.append(program := subprocess.Popen(command, stdout=subprocess.PIPE, **who))
        assert program.stdout.readline() == b"\n"
        return lambda: os.readlink(f"/proc/{program.pid}/cwd")

    yield start
    for program in programs:
        program.kill()
        program.communicate()


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize(
    "update",
    [
        "mv all/db all/old; mv new all/db",
        "mv all/db all/old; ln -s ../new all/db",
        "mv all old; mkdir all; mv new all/db",
        "rm -r all/db; mv new all/db",
    ],
)
def test_a_working_folders_old_path_leads_only_others_to_the_next_release(
    source, unsealed, update, is_killed
):
    shell("mkdir -p all/db/in new/in; echo old >all/db/in/names; echo new >new/in/names", source)
    inside = unsealed / "all/db/in"
    script = "echo; read _; cat $0/names names; cd /; cat $0/names"
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(["sh", "-c", script, inside], cwd=inside, text=True, **pipes) as program:
        program.stdout.readline()
        if is_killed:
            changes.kill_server(source)
        shell(update, source)
        out, errors = program.communicate("\n", TIMEOUT)
    assert out == ("new\n" if is_killed or update.startswith("rm") else "old\nnew\n"), errors
    assert f"{inside}/names: Stale file handle" in errors


def test_a_refused_user_takes_nobodys_path_away_for_good(source, unsealed, work_in):
    """Linux 6.12 drops the name until its next look-up. A later kernel keeps it."""
    shell("mkdir -m 700 group; mkdir group/db", source)
    path = work_in(unsealed / "group/db")
    assert "Permission denied" in run(["ls", unsealed / "group/db"], **USER).stderr
    assert (unsealed / "group/db").is_dir() and path() == str(unsealed / "group/db")


def test_a_folder_with_several_names_keeps_each(source, unsealed, mount_on, work_in):
    shell("mkdir db; echo old >db/names", source)
    names = "db", "latest", "db/itself"
    for name in names[1:]:
        mount_on(source / name, "--bind source/db")
    paths = [work_in(unsealed / name) for name in names]
    assert [(unsealed / name / "names").read_text() for name in names] == 3 * ["old\n"]
    assert [path() for path in paths] == [str(unsealed / name) for name in names]


REPLACER = """
import os, sys
source, target, prefix = sys.argv[1:]
for release in range(100, 300):
    os.chdir(f"{target}/live")
    os.chdir("/")
    os.makedirs(f"{source}/next/{release}")
    os.rename(f"{source}/live", f"{source}/{prefix}{release}")
    os.rename(f"{source}/next", f"{source}/live")
    assert os.listdir(f"{target}/live") == [str(release)], "it has got the old release"
"""


@pytest.mark.parametrize("prefix", ["", "r", "release"])
def test_a_look_up_is_not_carried_along_with_the_old_folder(source, unsealed, prefix):
    """Linux 6.12 sends a cached name as that is when the server reads it."""
    (source / "live").mkdir()
    done = run([sys.executable, "-c", REPLACER, source, unsealed, prefix])
    assert done.returncode == 0, done.stderr


# Says what a name gives, and then what the whole path does.
RENAMES_ITS_FOLDER = """
import os, subprocess, sys
source, top, is_looked_up = sys.argv[1:]
os.rename(f"{source}/db", f"{source}/old")
os.rename(f"{source}/new", f"{source}/db")
if is_looked_up == "True":
    subprocess.run(["test", "-d", f"{top}/db"], cwd="/", check=True)
try:
    by_path = open(os.path.abspath("names")).read()
except OSError:
    by_path = "nothing"
print(open("names").read(), by_path, end="")
"""


@pytest.mark.parametrize("is_looked_up", [False, True])
@pytest.mark.parametrize("is_mounted", [False, True])
def test_its_path_is_right_or_refused_just_after_the_renaming(
    source, unsealed, is_mounted, is_looked_up
):
    shell("mkdir db new; printf old >db/names; printf new >new/names", source)
    top = unsealed if is_mounted else source
    command = [sys.executable, "-c", RENAMES_ITS_FOLDER, source, top, is_looked_up]
    done = run(command, cwd=top / "db")
    by_name, _, by_path = done.stdout.partition(" ")
    assert by_name == "old", done.stderr
    assert by_path == ("nothing" if is_mounted else "old"), f"its path gave {by_path}"
