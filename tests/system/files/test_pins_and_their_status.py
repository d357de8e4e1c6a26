"""Pins after failed loads and restarts, and what `status` says of many."""

import contextlib
import json
import os
import subprocess

import pytest
from pager_kit import MIB, run
from test_backing_disk import frozen, own_disk  # noqa: F401
from test_pins import LENDERS, pin, site, stopped, wait_for_epochs  # noqa: F401

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root pins")


def put_index(program, path, size):
    draft = path.with_suffix(".draft")
    draft.write_bytes(os.urandom(size))
    draft.rename(path)
    subprocess.run([program, "seal", path], check=True)
    return path


def indexes(site):  # noqa: F811
    return json.loads(site.call(0, "status", "--json"))["shared"]


def figure_of(site, size, field):  # noqa: F811
    return sum(each[field] for each in indexes(site) if each["bytes"] == size)


def pin_sixty_files(site, work):  # noqa: F811
    (folder := work / "indexes").mkdir()
    for number in range(60):
        put_index(site.program, folder / f"part{number}", MIB + 8192 * number)
    pin(site, folder)


def test_status_is_true_beside_sixty_pinned_files(site, work):  # noqa: F811
    def licences():
        return int(subprocess.check_output(site.command(0, "status", "--licences")))

    wait_for_epochs(site, 4)
    idle = licences()
    pin_sixty_files(site, work)
    wait_for(lambda: licences() < idle - 60, "the licences to leave out 74 MiB of pins")
    wait_for(
        lambda: all(each["in_memory_bytes"] >= each["bytes"] for each in indexes(site)),
        "each listed index to be whole",
    )
    assert b"and more indexes" in subprocess.check_output(site.command(0, "status"))


@pytest.mark.open_bug("status-leaves-out-indexes", "pinned files are missing")
def test_status_lists_sixty_pinned_files(site, work):  # noqa: F811
    pin_sixty_files(site, work)
    assert len(indexes(site)) == 60, "pinned files are missing"


def test_a_confirmed_unpin_on_a_full_disk_outlasts_a_restart(small_disk, site, work):  # noqa: F811
    with stopped(site, 0):
        site.configure(0, store_dir=str(small_disk / "store"))
    for name, size in (("gone", MIB), ("kept", 2 * MIB)):
        pin(site, put_index(site.program, work / name, size))
    with contextlib.suppress(OSError):
        (small_disk / "filler").write_bytes(bytes(161 * MIB))
    if subprocess.call(site.command(0, "preload", "--unpin", work / "gone")) != 0:
        return
    wait_for(lambda: figure_of(site, MIB, "pinned_bytes") == 0, "the lenders to hear of it")
    with stopped(site, 0):
        (small_disk / "filler").unlink()
    wait_for_epochs(site, 16)
    assert figure_of(site, MIB, "pinned_bytes") == 0, "the pin is back"


def test_an_unpin_that_was_not_saved_can_be_repeated(own_disk, site, work):  # noqa: F811
    with stopped(site, 0):
        site.configure(0, store_dir=str(own_disk / "store"))
    pin(site, put_index(site.program, work / "index", MIB))
    (saved := own_disk / "store" / "pins").unlink()
    (saved / "in the way").mkdir(parents=True)
    for _ in range(2):
        done = run(site.command(1, "preload", "--unpin", work / "index"))
        assert done.returncode == 1 and "the pin is off, but" in done.stderr, done.stderr


def test_an_unpin_on_a_frozen_disk_says_that_it_is_not_saved(own_disk, site, work):  # noqa: F811
    with stopped(site, 0):
        site.configure(0, store_dir=str(own_disk / "store"))
    pin(site, put_index(site.program, work / "index", MIB))
    with frozen(own_disk):
        done = run(site.command(1, "preload", "--unpin", work / "index"))
    assert done.returncode == 1 and "the pin is off, but" in done.stderr, done.stderr


def test_a_restart_pins_no_replacement_that_did_not_fit(site, work):  # noqa: F811
    pin(site, put_index(site.program, work / "index", MIB))
    put_index(site.program, work / "index", size := 200 * MIB)
    wait_for(lambda: figure_of(site, size, "in_memory_bytes") > 0, "its load to begin")
    with stopped(site, 0):
        pass
    wait_for_epochs(site, 16)
    assert figure_of(site, size, "pinned_bytes") == 0, "it is too big, and pinned"


def test_nor_one_that_came_while_the_node_was_down(site, work):  # noqa: F811
    pin(site, put_index(site.program, work / "index", MIB))
    with stopped(site, 0):
        put_index(site.program, work / "index", size := 200 * MIB)
    wait_for_epochs(site, 16)
    assert figure_of(site, size, "pinned_bytes") == 0, "it is too big, and pinned"


def test_a_replacement_is_loaded_soon_though_earlier_loads_failed(site, work):  # noqa: F811
    pin(site, put_index(site.program, work / "index", 60 * MIB))
    for lender in LENDERS:
        site.call(lender, "drain")
    for _ in range(12):
        wait_for_epochs(site, 10)
    for lender in LENDERS:
        site.call(lender, "drain", "--undo")
    put_index(site.program, work / "index", MIB)
    wait_for(lambda: figure_of(site, MIB, "readers") > 0, "the pin to open the new file")
    wait_for_epochs(site, 16)
    assert figure_of(site, MIB, "in_memory_bytes") > 0, "nothing is loaded"
