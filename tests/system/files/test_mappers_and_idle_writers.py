"""A job maps an unsealed local index, which somebody opens for writing and does not write."""

import os
import time

import pytest
import test_unchanged_indexes as unchanged
from pager_kit import MIB

cluster, file, start = unchanged.cluster, unchanged.file, unchanged.start

BUG = pytest.mark.open_bug("look-after-chmod-ends-a-mapper", "a page of .* could not be", race=True)

MAPPER = """
import mmap, os, sys
index = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print("ready", flush=True), input()
print(set(index[::4096]) == {1})
"""


@pytest.mark.parametrize(
    "change, pause, access",
    [
        ("chmod", 0, os.O_RDONLY),
        ("chmod", 2, os.O_RDWR),
        ("rename", 2, os.O_RDWR),
        pytest.param("chmod", 0, os.O_RDWR, marks=BUG),
    ],
)
def test_a_mapper_outlasts_a_new_mode_and_a_later_open(file, start, change, pause, access):
    file.write_bytes(b"\1" * 128 * MIB)  # One that fits is not paged.
    job = start(MAPPER, is_named=True)
    if change == "chmod":
        file.chmod(0o664)
    else:
        file = file.rename(file.with_name("moved"))
    time.sleep(pause)
    os.close(os.open(file, access))
    unchanged.check_that_it_goes_on(job)
