"""The path of a program's working folder in a mount, when its release is replaced."""

import ctypes
import os
import signal
import subprocess
import sys

import pytest
import test_mount
import test_mount_changes as changes
from pager_kit import run
from test_mount_changes import USER, shell

from pagelend.cluster import wait_for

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


def await_path(path, wanted):
    wait_for(lambda: path() == str(wanted), f"its path to be {wanted}")


@pytest.mark.parametrize(
    "update, now_in",
    [
        ("mv all/db all/old; mv new all/db", "all/old"),
        ("mv all/db all/old; mv new all/db; test -d ../target/all/db", "all/old"),
        ("mv all/db new/old", "new/old"),
        ("mv all old; mkdir -p all/db", "old/db"),
        ("mv all/db old; mv all old/all", "old"),
    ],
)
def test_a_working_folders_path_leads_to_it(source, unsealed, work_in, update, now_in):
    shell("mkdir -p all/db new; echo old >all/db/names; echo new >new/names; chmod 711 all", source)
    path = work_in(unsealed / "all/db", **USER)
    shell(update, source)
    await_path(path, unsealed / now_in)
    assert shell(f"cat {path()}/names", "/") == "old\n"
    shell(f"mv {now_in} older", source)
    await_path(path, unsealed / "older")


@pytest.mark.parametrize("update", ["rmdir db", "mv db ../away", "mv ../source ../away"])
def test_a_folder_that_has_left_the_source_has_no_path(source, unsealed, work_in, update):
    (source / "db").mkdir()
    path = work_in(unsealed / "db")
    shell(f"{update}; mkdir -p {source}/db", source)
    await_path(path, unsealed / "db (deleted)")


def test_the_next_server_follows_it_too(source, unsealed, work_in):
    (source / "db").mkdir()
    path = work_in(unsealed / "db")
    for old, new in ("db", "old"), ("old", "db"):
        changes.kill_server(source)
        watches = f"grep -s ^inotify /proc/{test_mount.both_servers(source)[0]}/fdinfo/* || :"
        wait_for(lambda: shell(watches, "/"), "it to take the folder over")
        (source / old).rename(source / new)
        await_path(path, unsealed / new)


def test_a_refused_user_takes_nobodys_path_away(source, unsealed, work_in):
    """Linux 6.12 shows this. A later kernel keeps the name whatever the error."""
    shell("mkdir -m 700 group; mkdir group/db", source)
    path = work_in(unsealed / "group/db")
    assert "Permission denied" in run(["ls", unsealed / "group/db"], **USER).stderr
    await_path(path, unsealed / "group/db")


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


def test_readers_of_the_old_name_take_nobodys_path_away(source, unsealed, work_in):
    """They share a core, so that some are slow to act on the mount's answer."""
    (source / "live").mkdir()
    core = str(max(os.sched_getaffinity(0)))
    loop = ["taskset", "-c", core, "sh", "-c", 'while :; do test -d "$0"; done', unsealed / "live"]
    readers = [subprocess.Popen(loop) for _ in range(12)]
    try:
        for release in range(40):
            path = work_in(unsealed / "live")
            (source / "live").rename(source / f"old{release}")
            (source / "live").mkdir()
            await_path(path, unsealed / f"old{release}")
    finally:
        for reader in readers:
            reader.kill()
            reader.wait()


def test_following_a_renaming_does_not_keep_the_mount_busy(source, unsealed):
    for number in range(1000):
        (source / f"db/{number}").mkdir(parents=True)
        assert os.access(unsealed / f"db/{number}", os.X_OK)  # As `chdir` asks.
    server = test_mount.both_servers(source)[0]
    threads = f"/proc/{server}/task"
    names = ["db", "old"]

    def is_following():
        (source / names[0]).rename(source / names[1])
        names.reverse()
        return any(line[-1].isdigit() for line in shell("readlink */cwd || :", threads).split())

    wait_for(is_following, "the mount to follow")
    os.kill(server, signal.SIGSTOP)
    try:
        wait_for(lambda: ctypes.CDLL(None).umount(bytes(unsealed)) == 0, "umount to succeed")
    finally:
        os.kill(server, signal.SIGCONT)
    wait_for(lambda: not test_mount.servers(source), "its processes to end")


# Says what a name gives, and then what the whole path does.
RENAMES_ITS_FOLDER = """
import os, sys
source, top, is_looked_up = sys.argv[1:]
os.rename(f"{source}/db", f"{source}/old")
os.rename(f"{source}/new", f"{source}/db")
assert is_looked_up == "False" or os.path.isdir(f"{top}/db")
try:
    by_path = open(os.path.abspath("names")).read()
except FileNotFoundError:
    by_path = "nothing"
print(open("names").read(), by_path, end="")
"""
LATE = pytest.mark.open_bug("mount-gives-a-wrong-working-folder", "gave (new|nothing)", race=True)


@pytest.mark.parametrize("is_looked_up", [False, True])
@pytest.mark.parametrize("is_mounted", [False, pytest.param(True, marks=LATE)])
def test_its_path_is_right_just_after_the_renaming(source, unsealed, is_mounted, is_looked_up):
    shell("mkdir db new; printf old >db/names; printf new >new/names", source)
    top = unsealed if is_mounted else source
    command = [sys.executable, "-c", RENAMES_ITS_FOLDER, source, top, is_looked_up]
    done = run(command, cwd=top / "db")
    by_name, _, by_path = done.stdout.partition(" ")
    assert by_name == "old", done.stderr
    assert by_path == "old", f"its path gave {by_path}"
