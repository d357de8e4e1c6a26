"""Strict volumes, whose flushes and restarts wait for witnesses."""

import re
import shutil
import struct
import subprocess
import time

import nbd
import pytest
from test_site import findings
from test_volume_witnesses import assert_refused, read, save, state, volume, wait_for_state
from test_volumes import PAGE, connect, listing, restart

from pagelend.cluster import wait_for


def create(cluster):
    uri = cluster.call("volume", "create", *cluster.target(0), "--strict", "v", "1M").strip()
    save(uri, b"old")
    return uri


def nodes(start_cluster, count):
    return start_cluster(count, memory="16M", disk="none")


def witnesses(cluster):
    """The numbers of the volume's witnesses."""
    numbers = {
        re.search(r", at (\S+),", cluster.log(node))[1]: node for node in range(cluster.size)
    }
    return [numbers[each["address"]] for each in listing(cluster)["v"]["witnesses"]]


def snapshot(cluster, node=0):
    """Copies the machine's files, and gives a function that kills it and puts them back."""
    places = [cluster.store_dir(node), cluster.store_dir(node).with_name("state")]
    cluster.pause(node)
    files = {file: file.read_bytes() for place in places for file in place.glob("*")}
    cluster.resume(node)

    def put_back():
        cluster.kill(node)
        for file in {file for place in places for file in place.glob("*")} - set(files):
            file.unlink()
        for file, content in files.items():
            file.write_bytes(content)

    return put_back


def boot(cluster, put_back):
    put_back()
    cluster.restart(0)


def completes(client, cookie, seconds):
    end = time.monotonic() + seconds
    while not (done := client.aio_command_completed(cookie)) and time.monotonic() < end:
        client.poll(50)
    return done


def write_while_cut_off(cluster, client, word):
    """Begins a write with FUA, and returns once it is in the file."""
    file = cluster.store_dir(0) / "v.volume"
    root = file.read_bytes()[64 * PAGE : 65 * PAGE]
    cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(word), 0, flags=nbd.CMD_FLAG_FUA)
    wait_for(lambda: file.read_bytes()[64 * PAGE : 65 * PAGE] != root, "the commit")
    assert not completes(client, cookie, 0.5)
    return cookie


def test_a_write_is_not_confirmed_in_a_cut_and_a_snapshot_is_refused_after_it(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri = create(cluster)
    old = snapshot(cluster)
    with connect(uri) as client:
        cluster.partition([0])
        cookie = write_while_cut_off(cluster, client, bytearray(b"new"))
        flush = client.aio_flush()
        assert not completes(client, flush, 0.2)
        cluster.heal()
        assert completes(client, cookie, 60) and completes(client, flush, 60)
    new = snapshot(cluster)
    boot(cluster, old)
    assert_refused(cluster, uri)
    boot(cluster, new)
    assert read(uri) == b"new"
    wait_for_state(cluster, "ok")


def test_a_snapshot_waits_for_witnesses_who_kept_the_flush_through_their_deaths(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri = create(cluster)
    old, old_witness = snapshot(cluster), snapshot(cluster, 1)
    cluster.kill(2)
    save(uri, b"new")
    cluster.kill(3)
    old_witness()
    old()
    cluster.restart(0, 1, 2)
    with pytest.raises(nbd.Error):
        read(uri)
    assert state(cluster) == "waiting"
    assert [each["answers"] for each in listing(cluster)["v"]["witnesses"]].count(False) == 1
    cluster.restart(3)
    assert_refused(cluster, uri)


@pytest.mark.parametrize("returns", ["as it is", "on the snapshot"])
def test_a_commit_that_no_witness_noted_may_stay_or_go(start_cluster, returns):
    cluster = nodes(start_cluster, 4)
    uri = create(cluster)
    old = snapshot(cluster)
    client = nbd.NBD()
    client.connect_uri(uri)
    cluster.partition([0])
    write_while_cut_off(cluster, client, bytearray(b"new"))
    new = snapshot(cluster)
    first, second = (new, old) if returns == "as it is" else (old, new)
    first()
    cluster.heal()
    cluster.restart(0)
    assert read(uri) == (b"new" if first is new else b"old")
    save(uri, b"own")
    boot(cluster, second)
    assert_refused(cluster, uri)


def test_accepting_a_loss_and_deleting_outdate_the_other_copies(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri = create(cluster)
    old = snapshot(cluster)
    save(uri, b"new")
    new = snapshot(cluster)
    boot(cluster, old)
    assert_refused(cluster, uri)
    volume(cluster, "accept-loss")
    restart(cluster)
    assert read(uri) == b"old"
    accepted = snapshot(cluster)
    forget_ordinary_notes(cluster)
    boot(cluster, new)
    assert_refused(cluster, uri)
    volume(cluster, "delete")
    save(later := create(cluster), b"2nd")
    second = snapshot(cluster)
    forget_ordinary_notes(cluster)
    boot(cluster, accepted)
    assert_refused(cluster, uri)
    assert "deleted" in listing(cluster)["v"]["state"]
    forget_ordinary_notes(cluster)
    boot(cluster, second)
    assert read(later) == b"2nd"


def forget_ordinary_notes(cluster):
    """So that only the quorum can refuse a copy."""
    cluster.kill(0, 1, 2, 3)
    for node in (1, 2, 3):
        (cluster.store_dir(node) / "witnessed").unlink(missing_ok=True)
    cluster.restart(1, 2, 3)


def test_a_witness_that_is_gone_is_outlived_and_replaced(start_cluster):
    cluster = nodes(start_cluster, 6)
    uri = create(cluster)
    old = snapshot(cluster)
    first, second, *rest = witnesses(cluster)
    (spare,) = {1, 2, 3, 4, 5} - {first, second, *rest}
    cluster.kill(first)
    restart(cluster)
    save(uri, b"new")
    wait_for_state(cluster, "degraded")
    volume(cluster, "replace-witnesses")
    assert witnesses(cluster) == [second, *rest, spare]
    cluster.kill(second)
    restart(cluster)
    assert read(uri) == b"new"
    cluster.restart(first, second)
    boot(cluster, old)
    assert_refused(cluster, uri)


def test_a_wiped_witness_is_enrolled_again_by_itself_or_by_force(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri = create(cluster)
    cluster.kill(1, 2)
    cluster.wipe(1, 2)
    cluster.restart(1, 2)
    save(uri, b"new")
    cluster.kill(0, 1, 2, 3)
    cluster.wipe(3)
    cluster.restart(0, 1, 2, 3)
    time.sleep(1)
    assert state(cluster) == "waiting"
    cluster.call("volume", "replace-witnesses", *cluster.target(0), "--force", "v")
    restart(cluster)
    assert read(uri) == b"new"


def test_a_witness_that_cannot_write_does_not_count(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri = create(cluster)
    cluster.kill(1)
    pledges = cluster.store_dir(2) / "witnessed-strictly"
    wait_for(pledges.exists, "the witness")
    with connect(uri) as client:
        aside = pledges.rename(pledges.with_name("aside"))
        pledges.mkdir()
        cookie = write_while_cut_off(cluster, client, bytearray(b"new"))
        shutil.rmtree(pledges)
        aside.rename(pledges)
        assert completes(client, cookie, 60)


def test_too_few_nodes_and_misuse_are_refused(start_cluster):
    cluster = nodes(start_cluster, 3)
    with pytest.raises(RuntimeError, match="needs 3 other nodes, and 2 answered"):
        create(cluster)
    assert listing(cluster) == {} and not list(cluster.store_dir(0).glob("v.*"))
    cluster.create_volume(0, "v", "1M")
    with pytest.raises(RuntimeError, match="not strict"):
        volume(cluster, "replace-witnesses")


def test_new_volumes_have_a_format_that_earlier_releases_refuse(start_cluster):
    cluster = nodes(start_cluster, 4)
    create(cluster)
    save(cluster.create_volume(0, "w", "1M"), b"any")
    for name in ("v", "w"):
        content = (cluster.store_dir(0) / f"{name}.volume").read_bytes()
        for slot in (0, 64):
            assert struct.unpack_from("<8sI", content, slot * PAGE) == (b"PLVOLUME", 3)
    assert {name: each["strict"] for name, each in listing(cluster).items()} == dict(
        v=True, w=False
    )


def test_real_nodes_keep_their_notes_through_a_change_of_key_and_tell_the_doctor(make_site):
    site = make_site(4)
    command = [site.program, "volume", "create", "--config", site.config(0), "--strict", "v", "1M"]
    uri = subprocess.check_output(command, text=True, timeout=60).strip()
    save(uri, b"old")
    kept = [site.dir / "store0" / "v.volume", site.dir / "run0" / "last-commits"]
    old = kept[0].read_bytes()
    for step in ("add", "use", "drop"):
        subprocess.run([site.program, "keygen", "--step", step, site.key], check=True)
        for node in range(4):
            site.call(node, "reload")
        save(uri, b"new")
    site.kill()
    kept[0].write_bytes(old)
    for notes in (kept[1], *site.dir.glob("store*/witnessed")):
        notes.unlink()
    for node in range(4):
        site.start(node)
    site.wait_until_joined()
    with pytest.raises(nbd.Error):
        read(uri)
    assert re.match("WARNING .* v is outdated", findings(site, 0)[0]["volumes"])


def test_a_damaged_root_is_mended_however_late_the_witnesses_come(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri, file = create(cluster), cluster.store_dir(0) / "v.volume"
    cluster.kill(0, 1, 2, 3)
    sound = file.read_bytes()
    file.write_bytes(bytes(512) + sound[512:])
    cluster.restart(0)
    assert_refused(cluster, uri, "waiting")
    cluster.restart(1, 2, 3)
    wait_for(lambda: file.read_bytes()[:PAGE] == sound[:PAGE], "the spare root to be mended")
