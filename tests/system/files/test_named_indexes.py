"""Indexes without a seal, and `pagelend preload`."""

import os
import pty
import random
import struct
import subprocess
import sys
import time
import zlib
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, run, without_peak_warning
from reads_kit import overwrite_behind_old_mtime, uncache

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs several users")

CONTENT = random.Random(3).randbytes(10 * 2**20)
PAGES = len(CONTENT) // 8192
OPEN = "import mmap, sys, zlib; file = open(sys.argv[1], 'rb', 0); "
MAP = "mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)"
READ = "b''.join(iter(lambda: file.read(65536), b''))"
WAYS = {"map": f"print(zlib.crc32({MAP}))", "read": f"print(zlib.crc32({READ}))"}
WAITS = f"data = {MAP}; print('ready', flush=True); input(); print(zlib.crc32(data))"
ANN, BOB = ({"user": uid, "group": uid, "extra_groups": [], "cwd": "/"} for uid in (61001, 61002))


@pytest.fixture
def index(work):
    (work / "db").mkdir(0o755)
    (work / "db/index").write_bytes(CONTENT)
    (work / "db/index").chmod(0o644)
    return work / "db/index"


@pytest.fixture
def start(start_cluster):
    return lambda **options: start_cluster(4, memory="64M", disk="none", **options)


def command(cluster, verb, *words, node=0):
    return [str(word) for word in (cluster.program, verb, *cluster.target(node), *words)]


def job(cluster, script, path, *options, node=0):
    words = [*options, "--memory", "8M", "--", "env", "-i", sys.executable, "-c", OPEN + script]
    return command(cluster, "run", *words, path, node=node)


def check(cluster, way, path, *options, node=0, prefix=(), real=None, **user):
    expected = f"{zlib.crc32((real or path).read_bytes())}\n"
    uncache(real or path)
    done = run([*prefix, *job(cluster, WAYS[way], path, *options, node=node)], **user)
    if "which does not fit" in done.stderr:
        done.stderr = without_peak_warning(done.stderr)
    errors = [line for line in done.stderr.splitlines() if "which does not fit" not in line]
    assert (done.returncode, done.stdout, errors) == (0, expected, [])


def preload(cluster, *words, node=0, **user):
    done = run(command(cluster, "preload", *words, node=node), **user)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout


def refusal(cluster, *words, **user):
    done = run(command(cluster, "preload", *words), **user)
    assert (done.returncode, done.stdout) == (1, "")
    return done.stderr


def shared(cluster, field):
    return sorted(index[field] for index in cluster.status()["shared"])


def fetches(cluster, node):
    return cluster.nodes()[node]["directory"]["fetches"]


def change_and_set_time_back(path):
    overwrite_behind_old_mtime(path, len(CONTENT) - 100)


def replace(path):
    path.with_name("new").write_bytes(CONTENT[: 2**20])
    path.with_name("new").rename(path)


@pytest.mark.parametrize("way", WAYS)
def test_a_named_index_is_shared_by_its_users_jobs_alone(start, index, way):
    cluster = start()
    assert "name it with --index" in preload(cluster, index, **ANN)
    check(cluster, way, index, node=1, **ANN)
    assert fetches(cluster, 1) == 0
    check(cluster, way, index, "--index", index.parent, node=1, **ANN)
    assert fetches(cluster, 1) > 0 and shared(cluster, "name") == ["index"]
    check(cluster, way, index, "--index", index, node=1, **BOB)
    assert shared(cluster, "name") == ["index"] * 2


@pytest.mark.parametrize("way", WAYS)
def test_a_sites_folder_is_shared_by_all_users_until_a_file_changes(start, index, way):
    cluster = start(indexes=index.parent)
    assert preload(cluster, index.parent, **ANN) == f"  10.0 MiB  {index}\n"
    check(cluster, way, index, node=1, **BOB)
    assert fetches(cluster, 1) > 0 and shared(cluster, "name") == ["index"]
    change_and_set_time_back(index)
    check(cluster, way, index, node=1, **BOB)
    assert shared(cluster, "name") == ["index"] * 2


@pytest.mark.parametrize("act", [change_and_set_time_back, replace, Path.unlink, "restart"])
def test_a_mapped_index_keeps_its_content_or_ends_the_job(start, index, act):
    cluster = start(restart_wait="5m")
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    reader = subprocess.Popen(job(cluster, WAITS, index, "--index", index), text=True, **pipes)
    assert reader.stdout.readline() == "ready\n"
    if act == "restart":
        cluster.kill_daemon(0)
        cluster.restart(0)
    else:
        act(index)
    output, errors = reader.communicate("\n", TIMEOUT)
    if act is change_and_set_time_back:
        assert (reader.returncode, output) == (125, "") and "has changed" in errors
    else:
        assert (reader.returncode, output) == (0, f"{zlib.crc32(CONTENT)}\n")
        assert cluster.nodes()[0]["directory"]["from_disk"] >= PAGES


@pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK), reason="needs FUSE")
def test_without_a_ctime_no_job_gets_what_an_earlier_one_read(start, index, work):
    cluster = start()
    (work / "mount").mkdir()
    words = [
        sys.executable,
        Path(__file__).parents[1] / "mirror_fs.py",
        index.parent,
        work / "mount",
    ]
    server = subprocess.Popen(
        ["unshare", "--mount", "env", "NO_CTIME=1", *words], stdout=subprocess.PIPE
    )
    try:
        if not server.stdout.readline():
            pytest.skip("this machine lets nobody mount")
        how = {"prefix": ["nsenter", "--mount", f"--target={server.pid}"], "real": index}
        check(cluster, "map", work / "mount/index", "--index", work / "mount", **how)
        assert cluster.nodes()[0]["directory"]["from_disk"] == 0
        change_and_set_time_back(index)
        check(cluster, "map", work / "mount/index", "--index", work / "mount", **how)
    finally:
        server.kill()
        server.wait()


def test_what_cannot_be_an_index_is_refused_with_the_reason(start, index):
    cluster = start()
    done = run(job(cluster, "", index, "--index", index.with_name("none")))
    assert done.returncode == 125 and "--index" in done.stderr and "No such file" in done.stderr
    assert "No such file" in refusal(cluster, index.with_name("none"))
    os.mkfifo(index.with_name("pipe"))
    assert "not a regular file" in refusal(cluster, index.with_name("pipe"))
    with open(index, "ab"):
        assert "open for writing" in refusal(cluster, index)
    assert "only root" in refusal(cluster, "--pin", index, **ANN)
    assert "only root" in refusal(cluster, "--unpin", index, **ANN)
    assert "has a pin there" in refusal(cluster, "--unpin", index)
    index.chmod(0o600)
    assert "Permission denied" in refusal(cluster, index, **ANN)


def test_a_preload_draws_a_bar_and_returns_when_all_is_there(start, index):
    cluster = start()
    cluster.call("seal", index)
    screen, terminal = pty.openpty()
    loading = subprocess.run(command(cluster, "preload", index), stderr=terminal, timeout=TIMEOUT)
    os.close(terminal)
    assert b"] loading: 0 B of 10.0 MiB" in os.read(screen, 999)
    os.close(screen)
    assert loading.returncode == 0 and sum(shared(cluster, "hosted_bytes")) >= len(CONTENT)
    assert f"  {index}\n" in cluster.call("status", "--dir", cluster.dir)


def test_a_pin_outlasts_lenders_its_daemon_and_its_file_until_any_node_removes_it(start, index):
    def pinned():
        return {each["bytes"]: each["pinned_bytes"] for each in cluster.status()["shared"]}

    def await_pinned(size):
        wait_for(lambda: pinned().get(size, 0) >= size, "all to be pinned", TIMEOUT)

    cluster = start(sealer=ANN["user"])
    preload(cluster, "--pin", index, **ANN)
    await_pinned(len(CONTENT))
    wait_for((cluster.store_dir(0) / "pins").exists, "the pin to be saved")
    cluster.kill(0, 1, 2)
    cluster.restart(0, 1, 2)
    await_pinned(len(CONTENT))
    replace(index)
    await_pinned(2**20)
    wait_for(lambda: all(node.get("members") == 4 for node in cluster.nodes()), "all to join")
    assert "removed 1 pin" in preload(cluster, "--unpin", index.parent, node=3)
    wait_for(lambda: not any(pinned().values()), "the pin to go", TIMEOUT)


def test_unpinning_waits_for_a_slow_node(start, index):
    cluster = start()
    preload(cluster, "--pin", index, node=1)
    cluster.pause(0, 1, 2, 3)
    unpin = subprocess.Popen(command(cluster, "preload", "--unpin", index), stdout=subprocess.PIPE)
    call = Path(f"/proc/{unpin.pid}/syscall")
    wait_for(lambda: call.read_text().startswith("7 "), "it to poll for the answer")
    cluster.resume(0)
    time.sleep(1)
    cluster.resume(1, 2, 3)
    assert b"removed 1 pin" in unpin.communicate(timeout=TIMEOUT)[0]


@pytest.mark.parametrize("barrier", ["group", "access_list", "container"])
def test_a_name_is_hidden_from_whoever_cannot_list_it(make_site, index, work, barrier):
    def names(**user):
        return {each["name"] for node in site.nodes(**user) for each in node.get("shared", ())}

    site, prefix, seen = make_site(2), [], index
    if barrier == "group":
        os.chown(index.parent, 0, BOB["group"])
        index.parent.chmod(0o705)
    elif barrier == "access_list":
        entries = [(1, 7, -1), (2, 0, BOB["user"]), (4, 5, -1), (16, 5, -1), (32, 5, -1)]
        rules = b"\2\0\0\0" + b"".join(struct.pack("HHi", *entry) for entry in entries)
        try:
            os.setxattr(index.parent, "system.posix_acl_access", rules)
        except OSError:
            pytest.skip("needs access lists")
    else:
        if run(["unshare", "--mount", "true"]).returncode != 0:
            pytest.skip("this machine lets nobody mount")
        seen = work / "data/index"
        seen.parent.mkdir(0o755)
        index.parent.chmod(0o700)
        binds = f'mount --bind {index.parent} {seen.parent} && exec "$@"'
        prefix = ["unshare", "--mount", "sh", "-c", binds, "sh"]
    assert run(["ls", index.parent], **BOB).returncode != 0
    done = run([*prefix, *site.command(0, "preload", seen)])
    assert (done.returncode, done.stderr) == (0, "")
    wait_for(lambda: "index" in names(), "its name")
    assert wait_for(lambda: names(**BOB), "the index") == {""}


def test_names_are_shown_to_those_who_may_see_them_and_a_new_key_loses_nothing(make_site, index):
    def names(**user):
        return {each["name"] for node in site.nodes(**user) for each in node.get("shared", ())}

    site = make_site(3, indexes=[str(index.parent)])
    secret = index.with_name("secret")
    secret.write_bytes(CONTENT[: 2**20])
    secret.chmod(0o600)
    os.chown(secret, ANN["user"], -1)
    site.call(0, "preload", index.parent, **ANN)
    for user in ({}, ANN):
        wait_for(lambda: names(**user) >= {"index", "secret"}, "both names")
    assert wait_for(lambda: names(**BOB) - {""}, "a name") == {"index"}

    def ids():
        return {each["id"] for node in site.nodes() for each in node.get("shared", ())}

    for step in ("add", "use", "drop", "forget"):
        subprocess.run([site.program, "keygen", "--step", step, site.key], check=True)
        for node in range(3):
            site.call(node, "reload")
        site.call(1, "preload", secret)
        wait_for(lambda: len(ids()) == (3 if step == "forget" else 2), "as many indexes")


def test_a_job_that_starts_after_forget_leaves_the_old_key_to_those_that_run(make_site, index):
    def start_reader():
        script = f"{OPEN}{READ}; {WAITS}"
        words = site.command(0, "run", "--", sys.executable, "-c", script, index)
        reader = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert reader.stdout.readline() == "ready\n"
        return reader

    def ids():
        return {each["id"] for each in site.nodes()[0].get("shared", ()) if each["readers"]}

    site = make_site(2, indexes=[str(index.parent)])
    with start_reader() as first:
        wait_for(ids, "the index")
        for step in ("add", "use", "drop", "forget"):
            subprocess.run([site.program, "keygen", "--step", step, site.key], check=True)
            for node in range(2):
                site.call(node, "reload")
        with start_reader() as second:
            wait_for(lambda: len(ids()) == 2, "the index under the new key")
            for reader in (first, second):
                assert int(reader.communicate("\n", TIMEOUT)[0]) == zlib.crc32(CONTENT)
