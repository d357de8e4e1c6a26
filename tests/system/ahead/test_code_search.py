"""A process gets a runner only if the node finds no raw memory call in its code."""

import os

import pytest
from pager_kit import run, run_job
from test_runners import UNDISTURBED, cluster, runner_job  # noqa: F401

# 11 is the number of munmap.
LARGE = ".fill 20 << 20, 1, 0xcc; mov $11, %eax; {}\n"


@pytest.fixture
def check_runner(cluster, runner_job, work):  # noqa: F811
    def beside(library, is_expected):
        script = f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"'
        command = ["sh", "-c", script, "sh", runner_job, "fork" if is_expected else "none"]
        done, report = run_job(cluster, work, command)
        assert (done.returncode, done.stdout, done.stderr) == (0, UNDISTURBED, "")
        assert (report["run_ahead"]["runners"] > 0) == is_expected

    return beside


def library_of(work, code, *options):
    build = ["cc", "-shared", "-Wl,-z,noexecstack", *options, "-xassembler", "-"]
    assert run([*build, "-o", work / "code.so"], input=code).returncode == 0
    return work / "code.so"


@pytest.mark.parametrize("last", ["ret", "syscall"])
def test_large_code_is_searched_to_its_end(check_runner, work, last):
    check_runner(library_of(work, LARGE.format(last)), is_expected=last == "ret")


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes capabilities from a daemon")
@pytest.mark.parametrize("last", ["ret", "syscall"])
def test_so_it_is_without_capabilities(check_runner, cluster, work, last):  # noqa: F811
    cluster.kill(0)
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, 0]
    assert run(["setpriv", "--bounding-set=-sys_admin,-cap_40", *restart]).returncode == 0
    check_runner(library_of(work, LARGE.format(last)), is_expected=last == "ret")


@pytest.mark.skipif(os.geteuid() != 0, reason="the node must be able to open a process's files")
@pytest.mark.parametrize("section", [".rodata", ".text"])
def test_data_in_the_mapping_of_the_code_is_no_call(check_runner, work, section):
    code = f".section {section}; .fill 600, 1, 0x90; mov $11, %eax; syscall; .fill 600, 1, 0x90\n"
    library = library_of(work, code, "-Wl,-z,noseparate-code")
    check_runner(library, is_expected=section == ".rodata")


def test_the_raw_calls_of_liburing_do_not_count(check_runner):
    check_runner("liburing.so.2", is_expected=True)
