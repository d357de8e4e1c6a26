"""A job reads an unsealed index whose times are set."""

import subprocess

import pytest
import test_unchanged_indexes as unchanged
from test_index_reads import START

cluster, file, start = unchanged.cluster, unchanged.file, unchanged.start

BUG = pytest.mark.open_bug("new-mtime-alone-ends-a-reader", symptom="has changed while the job")


@pytest.mark.parametrize("times", ["-am", pytest.param("-m", marks=BUG)])
def test_a_reader_outlasts_touch(file, start, times):
    job = start(START + "os.pread(fd, 100, 0)\n" + unchanged.REST, is_named=True)
    subprocess.run(["touch", "--no-create", times, file], check=True)
    unchanged.check_that_it_goes_on(job)
