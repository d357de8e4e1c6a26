"""Durable volumes on running nodes, as standard NBD clients use them."""

import contextlib
import errno
import gzip
import json
import os
import random
import shutil
import signal
import subprocess
import threading
from pathlib import Path

import nbd
import pytest

from pagelend.cluster import wait_for

MIB = 1 << 20
PAGE = 8192
FIXTURES = Path(__file__).parents[1] / "fixtures"


def run(*command, **options):
    words = [str(word) for word in command]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, timeout=200, **options).stdout


@contextlib.contextmanager
def connect(uri, structured=True):
    client = nbd.NBD()
    client.set_request_structured_replies(structured)
    client.set_strict_mode(0)
    if structured:
        client.add_meta_context("base:allocation")
    client.connect_uri(uri)
    yield client
    if client.aio_is_ready():
        client.shutdown()


def error_of(call, *arguments):
    with pytest.raises(nbd.Error) as raised:
        call(*arguments)
    return raised.value.errnum


def listing(cluster):
    volumes = json.loads(cluster.call("volume", "list", *cluster.target(0), "--json"))
    return {volume["name"]: volume for volume in volumes}


def restart(cluster):
    cluster.kill(0)
    cluster.restart(0)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, memory="16M", disk="none")


@pytest.mark.parametrize("structured", [True, False])
def test_any_alignment_and_size_behaves_like_an_array_of_bytes(cluster, structured):
    size = 40 * MIB + 1234
    model = bytearray(size)
    rng = random.Random(1)
    uri = cluster.create_volume(0, "odd", size)
    with connect(uri, structured) as one, connect(uri, structured) as other:
        assert one.get_size() == size
        for _ in range(1500):
            client = rng.choice([one, other])
            length = min(1 + int(2 ** rng.uniform(0, 21)), size)
            offset = rng.choice([rng.randrange(size - length), size - length])
            if rng.random() < 0.3:
                offset -= offset % PAGE
            where = slice(offset, offset + length)
            action = rng.random()
            flags = nbd.CMD_FLAG_FUA if rng.random() < 0.02 else 0
            if action < 0.45:
                model[where] = rng.randbytes(length)
                client.pwrite(model[where], offset, flags)
            elif action < 0.5:
                model[where] = bytes(length)
                client.trim(length, offset, flags)
            elif action < 0.55:
                model[where] = bytes(length)
                client.zero(length, offset, flags | rng.choice([0, nbd.CMD_FLAG_NO_HOLE]))
            else:
                assert client.pread(length, offset, flags) == model[where]
    restart(cluster)
    assert run("nbdcopy", uri, "-") == model


@pytest.mark.parametrize("structured", [True, False])
def test_a_request_twice_the_nodes_memory_stays_within_it(cluster, structured):
    def peak_bytes():
        status = Path(f"/proc/{cluster.nodes()[0]['pid']}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) * 1024

    data = random.Random(2).randbytes(32 * MIB)
    with connect(cluster.create_volume(0, "big", "33M"), structured) as client:
        client.pwrite(b"warm", 0, nbd.CMD_FLAG_FUA)
        before = peak_bytes()
        client.pwrite(data, 77)
        assert client.pread(len(data), 77) == data
    assert peak_bytes() - before < (16 + 3) * MIB


def test_fio_verifies_four_connections_and_pages_reach_lenders(cluster, work):
    uri = cluster.create_volume(0, "fio", "32M")
    options = "--rw=randrw --bsrange=512-128k --size=8M --offset_increment=8M --numjobs=4"
    checks = "--iodepth=32 --verify=crc32c --verify_fatal=1 --loops=3 --fsync=64"
    run(
        "fio",
        "--name=v",
        "--ioengine=nbd",
        f"--uri={uri}",
        *f"{options} {checks}".split(),
        cwd=work,
    )

    def lent():
        run("nbdcopy", uri, "null:")
        return sum(node["hosted_bytes"] for node in cluster.nodes()[1:]) > 4 * MIB

    wait_for(lent, "the volume's pages on lenders")


def test_qemu_keeps_an_image_on_a_volume(cluster, work):
    uri = cluster.create_volume(0, "image", "64M")
    source = work / "source.raw"
    source.write_bytes(random.Random(3).randbytes(9 * MIB) + bytes(20 * MIB) + b"end" * 512)
    run("qemu-img", "convert", "-f", "raw", "-O", "qcow2", source, uri)
    restart(cluster)
    run("qemu-img", "check", "-f", "qcow2", uri)
    run("qemu-img", "compare", "-f", "raw", "-F", "qcow2", source, uri)
    steps = ["write -P 7 3 100001", "write -z 5 9", "discard 16k 16k", "flush", "read -P 7 14 999"]
    steps += ["read -P 0 5 9", "read -P 0 16k 16k"]
    run("qemu-io", "-f", "raw", *(f"-c{step}" for step in steps), uri)


def test_nbdinfo_sees_the_features_and_the_holes(cluster):
    uri = cluster.create_volume(0, "sparse", "100G")
    far = 90 << 30
    with connect(uri) as client:
        client.pwrite(b"x" * 3 * PAGE, far)
        client.trim(PAGE, far + PAGE)
        client.zero(PAGE, 0, nbd.CMD_FLAG_NO_HOLE)
        client.zero(1 << 31, PAGE, nbd.CMD_FLAG_FAST_ZERO)
    export = json.loads(run("nbdinfo", "--json", "--list", uri))["exports"][0]
    assert export["export-name"] == "sparse" and not export["is_read_only"]
    assert all(export[f"can_{what}"] for what in "flush fua trim zero multi_conn".split())
    extents = json.loads(run("nbdinfo", "--json", "--map", uri))
    data = [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0]
    assert data == [(0, PAGE), (far, PAGE), (far + 2 * PAGE, PAGE)]


@pytest.mark.parametrize("structured", [True, False])
def test_bad_requests_get_the_errors_of_the_specification(cluster, structured):
    with connect(cluster.create_volume(0, "v", "1M"), structured) as client:
        client.pwrite(b"kept", MIB - 4)
        assert error_of(client.pread, 2, MIB - 1) == errno.EINVAL
        assert error_of(client.pread, 2, 2**64 - 1) == errno.EINVAL
        assert error_of(client.pwrite, b"x" * MIB, 1) == errno.ENOSPC
        assert error_of(client.zero, 2, MIB - 1) == errno.ENOSPC
        assert error_of(client.trim, 2, MIB - 1) == errno.EINVAL
        assert error_of(client.pwrite, b"lost", MIB - 4, 1 << 9) == errno.EINVAL
        assert error_of(client.cache, 1, 0) == errno.EINVAL
        slow = nbd.CMD_FLAG_NO_HOLE | nbd.CMD_FLAG_FAST_ZERO
        assert error_of(client.zero, MIB, 0, slow) == errno.ENOTSUP
        assert error_of(client.zero, 3, MIB - 4, nbd.CMD_FLAG_FAST_ZERO) == errno.ENOTSUP
        client.zero(3, PAGE - 1, nbd.CMD_FLAG_FAST_ZERO)  # Holes need no write.
        client.pwrite(b"", 0)
        client.flush(nbd.CMD_FLAG_FUA)
        assert client.pread(4, MIB - 4) == b"kept"


def test_a_client_without_fixed_newstyle_can_connect(cluster):
    client = nbd.NBD()
    client.set_handshake_flags(0)
    client.connect_uri(cluster.create_volume(0, "old", "1M"))
    assert client.get_protocol() == "newstyle"
    assert client.pread(3, 5) == bytes(3)


def test_a_client_that_reads_no_replies_holds_up_nobody(cluster):
    uri = cluster.create_volume(0, "v", "32M")
    data = random.Random(4).randbytes(32 * MIB)
    with connect(uri) as client:
        client.pwrite(data, 0)
        stuck = [nbd.NBD() for _ in range(20)]
        for each in stuck:
            each.connect_uri(uri)
            each.aio_pread(nbd.Buffer(32 * MIB), 0)
        assert client.pread(32 * MIB, 0) == data


@pytest.mark.parametrize("last_act", ["write", "trim"])
def test_what_a_dead_client_had_sent_comes_before_later_writes(cluster, last_act):
    uri = cluster.create_volume(0, "v", "64M")
    dead = nbd.NBD()
    dead.connect_uri(uri)
    with connect(uri) as client:
        cluster.pause(0)
        for _ in range(100):
            dead.aio_trim(32 * MIB, 32 * MIB)
        dead.aio_pwrite(b"old", 0) if last_act == "write" else dead.aio_trim(PAGE, 0)
        dead.aio_pwrite(b"end", PAGE)
        del dead
        written = client.aio_pwrite(b"new", 0, flags=nbd.CMD_FLAG_FUA)
        cluster.resume(0)
        while not client.aio_command_completed(written):
            client.poll(-1)
        wait_for(lambda: client.pread(3, PAGE) == b"end", "the dead client's last write")
        assert client.pread(3, 0) == b"new"


def test_nothing_more_is_read_for_a_dead_client_that_others_wait_for(start_cluster):
    cluster = start_cluster(1, memory="16M", disk="none")
    uri = cluster.create_volume(0, "v", "32M")
    dead = nbd.NBD()
    dead.connect_uri(uri)
    dead.pwrite(b"x" * 32 * MIB, 0, nbd.CMD_FLAG_FUA)
    before = cluster.nodes()[0]["disk"]["read_bytes"]
    with connect(uri) as client:
        cluster.pause(0)
        buffer = nbd.Buffer(32 * MIB)
        for _ in range(20):
            dead.aio_pread(buffer, 0)
        del dead
        cluster.resume(0)
        assert client.pread(1, 0) == b"x"
    assert cluster.nodes()[0]["disk"]["read_bytes"] - before < 32 * MIB


def test_what_was_flushed_survives_power_loss(start_cluster):
    cluster = start_cluster(2, memory="8M", disk="nvme", always_borrow=True)
    uri = cluster.create_volume(0, "log", "16M")
    rng = random.Random(5)
    allowed = [[0] for _ in range(16 * MIB // PAGE)]
    stamp = 0
    for _ in range(6):
        with connect(uri) as client:
            image = client.pread(16 * MIB, 0)
            for page, stamps in enumerate(allowed):
                found = image[page * PAGE : (page + 1) * PAGE]
                assert found == found[:8] * (PAGE // 8)
                assert int.from_bytes(found[:8], "big") in stamps
                stamps[:] = [int.from_bytes(found[:8], "big")]
            cut = threading.Timer(rng.uniform(0.2, 0.5), cluster.power_loss, [0], {"seed": stamp})
            cut.start()
            with pytest.raises(nbd.Error):
                for _ in range(5000):
                    pages = rng.sample(range(len(allowed)), rng.randrange(1, 300))
                    for page in pages:
                        stamp += 1
                        allowed[page].append(stamp)
                        client.pwrite(stamp.to_bytes(8, "big") * (PAGE // 8), page * PAGE)
                    client.flush()
                    for page in pages:
                        del allowed[page][:-1]
            cut.join()
        cluster.restart(0)
    assert sum(stamps != [0] for stamps in allowed) > 300


def test_a_node_that_is_told_to_stop_saves_what_was_not_flushed(make_site):
    site = make_site(1)
    uri = run(site.program, "volume", "create", "--config", site.config(0), "kept", "4M")
    uri = uri.decode().strip()
    data = random.Random(1).randbytes(MIB)
    client = nbd.NBD()
    client.connect_uri(uri)
    client.pwrite(data, 100)
    site.daemons[0].terminate()
    assert site.daemons[0].wait(30) == 0
    site.start(0)
    site.wait_until_joined()
    with connect(uri) as client:
        client.flush()
        assert client.pread(len(data), 100) == data


def test_it_answers_the_requests_that_it_has_taken(start_cluster):
    cluster = start_cluster(1, memory="16M", disk="hdd")
    uri, places = cluster.create_volume(0, "v", "32M"), range(0, 32 * MIB, 40 * PAGE)
    with connect(uri) as client:
        client.pwrite(b"." * 32 * MIB, 0, nbd.CMD_FLAG_FUA)
    restart(cluster)
    client, daemon, errors = nbd.NBD(), cluster.daemon(0), []
    client.connect_uri(uri)
    for at in places:  # Each waits for the rest of its page.
        client.aio_pwrite(b"new", at, lambda error: errors.append(error.value), nbd.CMD_FLAG_FUA)
    client.pread(1, 0)
    os.kill(daemon, signal.SIGTERM)
    with contextlib.suppress(nbd.Error):
        while client.aio_in_flight():
            client.poll(-1)
    assert errors == [0] * len(places)


def test_a_node_starts_on_a_new_disk_to_which_a_volume_was_restored(make_site):
    site = make_site(1, started=False)
    (site.dir / "store0").mkdir()
    image = gzip.decompress((FIXTURES / "format-1.volume.gz").read_bytes())
    (site.dir / "store0/old.volume").write_bytes(image)
    site.start(0)
    site.wait_until_joined()
    listed = run(site.program, "volume", "list", "--config", site.config(0), "--json")
    with connect(json.loads(listed)[0]["uri"]) as client:
        assert client.pread(6, 0) == b"second"


def restart_daemon(cluster):
    cluster.kill_daemon(0)
    cluster.restart(0)


def test_a_sync_that_fails_as_a_volume_is_opened_fails_its_flushes(cluster):
    """The last daemon may have died before it had synced its root."""
    uri = cluster.create_volume(0, "v", "1M")
    with connect(uri) as client:
        client.pwrite(b"saved", 0, nbd.CMD_FLAG_FUA)
    cluster.kill_daemon(0)
    cluster.fault(0, fail_syncs=True)
    cluster.restart(0)
    for _ in range(2):
        with connect(uri) as client:
            assert client.pread(5, 0) == b"saved"
            assert error_of(client.flush) == error_of(client.pwrite, b"more", 0) == errno.EIO
        cluster.fault(0)
    restart_daemon(cluster)
    with connect(uri) as client:
        client.pwrite(b"more", 0, nbd.CMD_FLAG_FUA)


def test_a_full_disk_is_an_error_until_there_is_room_again(cluster):
    uri = cluster.create_volume(0, "v", "32M")
    with connect(uri) as client:
        cluster.fault(0, disk_full=True)
        client.pwrite(b"early", 31 * MIB)
        assert error_of(client.pwrite, b"x" * 16 * MIB, 0) == errno.ENOSPC
        assert error_of(client.flush) == errno.ENOSPC
        with pytest.raises(RuntimeError, match="No space left"):
            cluster.create_volume(0, "other", "1M")
        cluster.fault(0)
        client.flush()
        restart(cluster)
    assert list(listing(cluster)) == ["v"]
    with connect(uri) as client:
        assert client.pread(5, 31 * MIB) == b"early"


def test_damage_on_disk_is_an_error(cluster):
    uri = cluster.create_volume(0, "v", "1M")
    with connect(uri) as client:
        client.pwrite(b"old version", 20 * PAGE, nbd.CMD_FLAG_FUA)
        client.pwrite(b"new version", 20 * PAGE, nbd.CMD_FLAG_FUA)
    cluster.kill(0)
    path = cluster.store_dir(0) / "v.volume"
    path.write_bytes(path.read_bytes().replace(b"new version", b"bad version"))
    cluster.restart(0)
    with connect(uri) as client:
        assert error_of(client.pread, MIB, 0) == errno.EIO
        assert error_of(client.pwrite, b"x", 20 * PAGE) == errno.EIO
        assert client.pread(PAGE, 0) == bytes(PAGE)
    with connect(uri, structured=False) as client:
        assert error_of(client.pread, 1, 20 * PAGE) == errno.EIO
        error_of(client.pread, MIB, 0)


def test_a_damaged_last_page_that_is_short_is_healed_by_writing_it(cluster):
    uri, path = cluster.create_volume(0, "v", PAGE + 7), cluster.store_dir(0) / "v.volume"
    with connect(uri) as client:
        client.pwrite(b"the end", PAGE, nbd.CMD_FLAG_FUA)
    cluster.kill(0)
    path.write_bytes(path.read_bytes().replace(b"the end", b"damaged"))
    cluster.restart(0)
    with connect(uri) as client:
        assert error_of(client.pread, 7, PAGE) == errno.EIO
        client.pwrite(b"new end", PAGE)
        assert client.pread(7, PAGE) == b"new end"


def test_roots_that_a_crash_left_unequal_are_mended_before_any_client_comes(cluster):
    uri = cluster.create_volume(0, "v", "1M")
    with connect(uri) as client:
        client.pwrite(b"saved", 0, nbd.CMD_FLAG_FUA)
    cluster.kill(0)
    with open(cluster.store_dir(0) / "v.volume", "r+b", buffering=0) as file:
        main = os.pread(file.fileno(), PAGE, 64 * PAGE)
        os.pwrite(file.fileno(), b"torn", 100)
        cluster.restart(0)
        wait_for(lambda: os.pread(file.fileno(), PAGE, 0) == main, "the spare root to be mended")
        cluster.kill(0)
        os.pwrite(file.fileno(), b"rot", 64 * PAGE + 100)
    cluster.restart(0)
    with connect(uri) as client:
        assert client.pread(5, 0) == b"saved"


def test_a_volume_whose_roots_could_not_be_read_returns_to_its_user(cluster, ordinary_user):
    command = [cluster.program, "volume", "create", *cluster.target(0), "v", "1M"]
    uri = run(*command, **ordinary_user).decode().strip()
    owner, file = listing(cluster)["v"]["owner_uid"], cluster.store_dir(0) / "v.volume"
    cluster.kill(0)
    content = file.read_bytes()
    file.write_bytes(b"")
    cluster.restart(0)
    assert listing(cluster)["v"]["state"].startswith("unusable")
    file.write_bytes(content)
    wait_for(lambda: listing(cluster)["v"]["size_bytes"] == MIB, "another look at the file")
    assert listing(cluster)["v"]["owner_uid"] == owner
    assert run("nbdcopy", uri, "-", **ordinary_user) == bytes(MIB)


def test_a_change_that_takes_long_is_not_reported_as_failed(cluster):
    """Other requests to a node are given up after 30 s."""
    for name in ("deleted", "accepted"):
        cluster.create_volume(0, name, "1M")
    cluster.pause(0)
    changes = ["create", "new", "1M"], ["delete", "deleted"], ["accept-loss", "accepted"]
    commands = [
        subprocess.Popen([cluster.program, "volume", *words, *cluster.target(0)])
        for words in changes
    ]
    with contextlib.suppress(subprocess.TimeoutExpired):
        commands[-1].wait(32)
    cluster.resume(0)
    assert [command.wait(60) for command in commands] == [0, 0, 0]
    assert list(listing(cluster)) == ["accepted", "new"]


def test_create_leaves_a_volume_that_came_into_the_store_late(cluster):
    image = gzip.decompress((FIXTURES / "format-1.volume.gz").read_bytes())
    (cluster.store_dir(0) / "late.volume").write_bytes(image)
    with pytest.raises(RuntimeError, match="restart the node"):
        cluster.create_volume(0, "late", "1M")
    assert [path.read_bytes() for path in cluster.store_dir(0).glob("*volume")] == [image]


@contextlib.contextmanager
def change_store(cluster, how):
    """Runs a shell command beside the store `disk` and its copy `copy`."""
    store = cluster.store_dir(0)
    shutil.copytree(store, store.with_name("copy"))
    if subprocess.run(how, shell=True, cwd=store.parent).returncode != 0:
        assert how.startswith("mount")
        pytest.skip("this machine lets nobody mount")
    try:
        yield
    finally:
        if how.startswith("mount"):
            run("umount", "--lazy", store.parent / how.split()[-1])


@pytest.mark.parametrize(
    "how",
    [
        "mv copy/v.volume disk",
        "ln disk/v.volume link && mv copy/v.volume disk",
        "mv disk/v.volume away",
        "mv disk away && mv copy disk",
        "mount --bind copy disk",
        "mount --bind copy/v.volume disk/v.volume",
    ],
)
def test_a_flush_fails_if_the_volumes_file_was_replaced_under_the_node(cluster, how):
    uri = cluster.create_volume(0, "v", "1M")
    with connect(uri) as client:
        client.pwrite(b"old", 0, nbd.CMD_FLAG_FUA)
    with change_store(cluster, how), connect(uri) as client:
        client.pwrite(b"new", 0)
        assert error_of(client.flush) == errno.EIO
    assert listing(cluster)["v"]["state"].startswith("read-only: its file has been moved")


@pytest.mark.parametrize(
    "how",
    [
        "ln disk/v.volume link && rm disk/v.volume && mv link disk/v.volume",
        "cp -al disk links",
        "mv disk away && ln -s away disk",
        "mount --bind disk disk",
    ],
)
def test_a_flush_succeeds_while_the_volumes_path_leads_to_its_file(cluster, how):
    uri = cluster.create_volume(0, "v", "1M")
    with connect(uri) as client, change_store(cluster, how):
        client.pwrite(b"new", 0)
        client.flush()
    restart(cluster)
    with connect(uri) as client:
        assert client.pread(3, 0) == b"new"


@pytest.mark.skipif(os.geteuid() != 0, reason="traces the daemon")
def test_a_new_volumes_name_is_synced_in_the_folder_that_has_it(cluster, work):
    trace = ["strace", "-fy", "-efdatasync", "-o", work / "calls", f"-p{cluster.daemon(0)}"]
    with (
        change_store(cluster, "mv disk away && mv copy disk"),
        subprocess.Popen(trace, stderr=subprocess.PIPE, text=True) as tracer,
    ):
        try:
            assert any("attached" in line for line in tracer.stderr)
            cluster.create_volume(0, "v", "1M")
        finally:
            tracer.terminate()
            tracer.stderr.read()
    assert "/disk>" in (work / "calls").read_text()


def test_a_volume_that_came_into_the_store_late_is_not_taken_for_its_namesake(cluster):
    image = gzip.decompress((FIXTURES / "format-1.volume.gz").read_bytes())
    uri, file = cluster.create_volume(0, "late", "1M"), cluster.store_dir(0) / "late.volume"
    file.rename(file.with_name("hidden"))
    file.write_bytes(image)
    for verb in ("delete", "accept-loss"):
        with pytest.raises(RuntimeError, match="restart the node"):
            cluster.call("volume", verb, *cluster.target(0), "late")
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(uri)
    assert file.read_bytes() == image


@pytest.mark.parametrize("fixture", ["format-1", "format-1-with-commit-id"])
def test_a_volume_of_format_1_opens(cluster, fixture):
    cluster.kill(0)
    image = gzip.decompress((FIXTURES / f"{fixture}.volume.gz").read_bytes())
    (cluster.store_dir(0) / "old.volume").write_bytes(image)
    cluster.restart(0)
    for second_page in (b"", b"more"):
        with connect(listing(cluster)["old"]["uri"]) as client:
            assert client.get_size() == (10 << 30) + 1
            assert client.pread(PAGE, 0) == b"second".ljust(PAGE, b"\0")
            assert client.pread(PAGE, PAGE) == second_page.ljust(PAGE, b"\0")
            assert client.pread(8, 8 * MIB - 4) == b"two leaf"
            assert client.pread(1, 10 << 30) == b"!"
            client.pwrite(b"more", PAGE, nbd.CMD_FLAG_FUA)
        restart(cluster)


def test_create_list_and_delete(cluster):
    uri = cluster.create_volume(0, "a.b-c_1", "1.5M")
    assert uri in cluster.call("volume", "list", *cluster.target(0))
    for name, size, why in [
        ("a.b-c_1", "1M", "already has"),
        ("../x", "1M", "name is"),
        ("x" * 65, "1M", "name is"),
        ("x", "0", "size is"),
        ("x", "5T", "size is"),
    ]:
        with pytest.raises(RuntimeError, match=why):
            cluster.create_volume(0, name, size)
    with connect(uri) as client:
        client.pwrite(b"secret", 0)
        with pytest.raises(RuntimeError, match="in use"):
            cluster.call("volume", "delete", *cluster.target(0), "a.b-c_1")
    cluster.call("volume", "delete", *cluster.target(0), "a.b-c_1")
    assert listing(cluster) == {} and not list(cluster.store_dir(0).glob("*volume"))
    assert run("nbdcopy", cluster.create_volume(0, "a.b-c_1", 6), "-") == bytes(6)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")
def test_only_its_user_reaches_a_volume(cluster, ordinary_user):
    def as_user(*command):
        return subprocess.run(command, capture_output=True, text=True, timeout=60, **ordinary_user)

    def volume(verb, *words):
        return as_user(cluster.program, "volume", verb, *cluster.target(0), *words)

    roots = cluster.create_volume(0, "roots", "1M")
    own = volume("create", "own", "1M").stdout.strip()
    restart(cluster)
    assert as_user("nbdinfo", "--size", own).stdout == f"{MIB}\n"
    assert as_user("nbdinfo", "--size", roots).returncode != 0
    assert "roots" not in as_user("nbdinfo", "--list", own).stdout + volume("list").stdout
    assert "no volume named roots" in volume("delete", "roots").stderr
    assert as_user("cat", cluster.store_dir(0) / "own.volume").returncode != 0
