"""What is installed beside the program."""

import json
import os
import re
import shlex
import shutil
import subprocess
import zlib
from pathlib import Path

import pytest
from harness.containers import TOOLS, Image
from heap_job import heap_command, heap_job

from pagelend.cluster import Cluster


def output(*command, **how):
    return subprocess.check_output(command, text=True, stderr=subprocess.STDOUT, **how)


@pytest.mark.skipif(not shutil.which("dpkg-shlibdeps"), reason="needs dpkg-dev")
def test_the_debian_package_pages_a_job_from_wherever_it_is_unpacked(built_program, work):
    output("cpack", "-G", "DEB", "-B", work / "cpack", cwd=built_program.parent)
    (package,) = (work / "cpack").glob("pagelend_*.deb")
    assert "libssl3" in output("dpkg-deb", "--field", package, "Depends")
    assert "cannot take over" in output("dpkg-deb", "--info", package, "preinst")
    output("dpkg-deb", "--extract", package, work / "root")
    unit = (work / "root/usr/lib/systemd/system/pagelend.service").read_text()
    assert 'ExecStart="/usr/bin/pagelend" node' in unit
    assert (work / "root/usr/share/doc/pagelend/docs/site.md").exists(), "where the README links"

    program = work / "root/usr/bin/pagelend"
    with Cluster(program, work / "cluster", 2, memory="32M", disk="none") as cluster:
        with heap_job(cluster.job(0, heap_command(40))) as job:
            job.check()
        assert cluster.nodes()[0]["faults"]["remote"] > 0


@pytest.fixture
def rpm(built_program):
    version = output(built_program, "--version").split()[-1]
    package = built_program.parent / f"pagelend-{version}-1.x86_64.rpm"
    if not package.exists():
        pytest.skip("needs 'make rpm'")
    return package


def test_the_rpm_needs_only_what_rhel_8_has(rpm):
    needs = output("rpm", "--query", "--package", "--requires", rpm)
    libraries = {"c", "dl", "gcc_s", "m", "pthread", "rt", "seccomp"}
    assert set(re.findall(r"^lib(.*)\.so", needs, re.M)) == libraries
    versions = re.findall(r"\(([A-Z]+)_(\d+)\.(\d+)", needs)
    newest = {"GLIBC": (2, 28), "GCC": (7, 0)}
    assert versions and all((int(a), int(b)) <= newest[name] for name, a, b in versions), needs


ON_RHEL = """
pagelend cluster up --dir cluster --nodes 2 --memory 32M --disk none >/dev/null
trap 'pagelend cluster down --dir cluster >/dev/null' EXIT
pagelend-monitor --help >/dev/null
pagelend run --dir cluster --node 0 --report report.json -- python -c '
import os, zlib
data = bytes(range(251)) * 200_000
print(os.confstr("CS_GNU_LIBC_VERSION"), zlib.crc32(data))'
"""


def test_the_rpm_pages_a_job_where_there_is_only_the_c_library_of_rhel_8(rpm, work):
    (work / "tree").mkdir()
    output("sh", "-c", 'rpm2archive - < "$0" | tar -xz', rpm, cwd=work / "tree")
    image = Image.make(work / "root", "2.28")
    for library in (TOOLS / "programs/lib/libgcc_s.so.1", "/lib/x86_64-linux-gnu/libseccomp.so.2"):
        shutil.copy(library, image.root / "lib64")
    enter = image.launch("bwrap --cap-add ALL --unshare-pid --die-with-parent", [work])
    enter += ["--dev-bind", "/dev", "/dev", "--setenv", "PATH", f"{work}/tree/usr/bin:/usr/bin"]
    answer = zlib.crc32(bytes(range(251)) * 200_000)
    done = subprocess.run([*enter, "bash", "-ec", ON_RHEL], capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (0, f"glibc 2.28 {answer}\n"), done.stderr
    assert json.loads((work / "report.json").read_text())["evictions"]["dirty"] > 0


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_the_units(program):
    units = list(program.parents[1].glob("lib/systemd/system/*.service"))
    assert len(units) == 4
    assert "pagelend" not in output("systemd-analyze", "verify", "--man=no", *units)


def test_the_man_pages_render_and_cover_every_setting(program, work):
    pages = program.parents[1] / "share/man"
    commands = output("man", "--warnings", "-l", pages / "man1/pagelend.1")
    assert "warning" not in commands and "pagelend cluster partition" in commands
    assert "--one-way" in commands and "--report" in commands

    (work / "wrong.toml").write_text("x = 1")
    error = subprocess.run([program, "node", "--config", work / "wrong.toml"], capture_output=True)
    settings = error.stderr.decode().partition("The settings are:")[2].split()
    page = output("man", "--warnings", "-l", pages / "man5/pagelend.toml.5")
    example = (program.parents[1] / "share/pagelend/pagelend.toml").read_text()
    assert settings and all(name in page and name in example for name in settings)


@pytest.mark.parametrize(
    "typed, offered",
    [
        (["clu"], ["cluster"]),
        (["cluster", "re"], ["resume", "restart"]),
        (["cluster", "up", "--dir", "d", "--n"], ["--nodes", "--net-delay"]),
        (["cluster", "up", "--disk", "n"], ["none", "nvme"]),
        (["run", "--", "minimap"], ["minimap2"]),
    ],
)
def test_completion(program, typed, offered):
    words = [str(program), *typed]
    script = f"""
        source {program.parents[1]}/share/bash-completion/completions/pagelend
        COMP_WORDS=({shlex.join(words)}) COMP_CWORD={len(typed)}
        _pagelend {shlex.join([words[0], words[-1], words[-2]])}
        echo "${{COMPREPLY[@]}}"
    """
    assert output("bash", "-c", script).split()[: len(offered)] == offered


def before_installing(root):
    """What dpkg and rpm run first, for a system whose files are below `root`."""
    script = Path(__file__).parents[3] / "packaging/debian/preinst"
    environment = {**os.environ, "DPKG_ROOT": str(root)}
    return subprocess.run([script, "upgrade"], env=environment, capture_output=True, text=True)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "0.6.0"])
def test_the_package_does_not_replace_a_release_that_runs(work, release):
    """A shell stands in for that release's job. `make test-upgrade` has a real one."""
    assert before_installing(work).returncode == 0, "a first installation"
    program = work / "usr/bin/pagelend"
    program.parent.mkdir(parents=True)
    shutil.copy("/bin/sh", program)
    relay = [program, "-c", "printf page-relay >/proc/$$/comm; echo; read line"]
    with subprocess.Popen(relay, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        job.stdout.readline()
        program.unlink()
        program.write_text(f"#!/bin/sh\necho pagelend {release}\n")
        program.chmod(0o755)
        done = before_installing(work)
    if release == "0.6.0":
        assert (done.returncode, done.stderr) == (0, "")
    else:
        assert done.returncode == 1 and "Jobs: 1. Processes of mounts: 0." in done.stderr
    assert before_installing(work).returncode == 0
