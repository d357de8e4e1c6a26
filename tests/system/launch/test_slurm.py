"""Jobs under Debian's own Slurm and Snakemake."""

import json
import os
import random
import shutil
import shlex
import subprocess
from pathlib import Path

import pytest
from heap_job import heap_command, heap_job
from pager_kit import copy_job_program, open_files

from pagelend.cluster import wait_for
from pagelend.slurm import Slurm, running

needs_slurm = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("slurmd"),
    reason="needs root, and scripts/install-packages.sh services",
)


@pytest.fixture
def site(make_site):
    return make_site(2, memory="256M")


@pytest.fixture
def as_user(site, work):
    """Starts a Slurm whose one node is node 0. Gives the words that run a user's command there."""
    with Slurm(site, work) as started:
        started.start()
        yield started.as_user


@needs_slurm
def test_a_job_stays_within_its_allocation(as_user, program, site):
    srun = [*as_user, "srun", "--mem=100M"]
    with running(*srun, *heap_command(150), stdin=subprocess.PIPE, stderr=subprocess.PIPE) as plain:
        assert plain.wait(timeout=60) != 0
        assert b"memory limit" in plain.stderr.read()

    with heap_job([*srun, program, "run", "--", *heap_command(150)]) as job:
        polled = site.nodes()[0]["epoch"] + 8
        while site.nodes()[0]["epoch"] < polled:
            job.check()
        assert site.nodes()[0]["owner"]["fetched_remote"] > 0
    assert job.process.returncode == 0


@needs_slurm
def test_the_hooks_stop_lending_for_a_job_and_never_drain_the_node(as_user, program, site):
    status = subprocess.check_output([*as_user, "srun", program, "status", "--json"], timeout=60)
    assert json.loads(status)["nodes"][0]["weight_bytes"] == 0
    wait_for(lambda: site.nodes()[0]["weight_bytes"] > 0, "the epilog", timeout=20)

    site.kill()
    subprocess.run([*as_user, "srun", "true"], check=True, timeout=60)
    wait_for(
        lambda: slurm(as_user, "sinfo", "-ho%T").stdout == "idle\n", "Slurm's node to be idle again"
    )


def slurm(as_user, *words):
    return subprocess.run([*as_user, *words], capture_output=True, text=True, timeout=120, input="")


@needs_slurm
def test_one_setting_pages_the_scripts_and_steps_of_a_partition(as_user, site, work):
    heap = shlex.join(heap_command(150))
    (work / "script").write_text(
        f"#!/bin/bash\necho | {heap}\necho | srun {heap}\ngreet 'a  b'\nexit 7\n"
    )
    function = 'BASH_FUNC_greet%%=() { echo "hello $1"; }'
    batch = ["env", function, "sbatch", "--wait", "-p", "paged", "--mem=100M", "-o", "out"]
    assert slurm(as_user, *batch, "script").returncode == 7
    lines = (work / "out").read_text().splitlines()
    assert [line for line in lines if not line.startswith("ready")] == [
        "right",
        "right",
        "hello a  b",
    ]
    node = site.nodes()[0]
    assert node["jobs_started"] == 2 and node["owner"]["fetched_remote"] > 0

    shutil.copy("/usr/bin/printenv", work / "only-here")
    assert slurm(as_user, "srun", "-p", "paged", "only-here", "PAGELEND_JOB").stdout
    assert not slurm(as_user, "srun", "-p", "all", "only-here", "PAGELEND_JOB").stdout
    spared = ["env", "PAGELEND_SLURM=off", "srun", "-p", "paged"]
    assert not slurm(as_user, *spared, "only-here", "PAGELEND_JOB").stdout


@needs_slurm
def test_the_sites_and_the_users_entries_hold_for_a_task(as_user, site, work):
    with site.config(0).open("a") as config:
        config.write('[[program]]\nname = "of-the-site"\nimports = "on"\n')
    (work / "pagelend").mkdir()
    (work / "pagelend/programs.toml").write_text(
        '[[program]]\nname = "of-the-user"\nimports = "on"\n'
    )
    step = ["env", f"XDG_CONFIG_HOME={work}", "srun", "-p", "paged"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with running(*as_user, *step, "/bin/sh", "-c", "echo; read line", **pipes) as task:
        assert task.stdout.readline() == b"\n"
        files = (file for node in site.nodes() for file in open_files(f"/proc/{node['pid']}"))
        records = b"".join(Path(link).read_bytes() for link, name, _ in files if "-records" in name)
        task.communicate(b"\n", 60)
    assert 0 < records.find(b"of-the-user") < records.find(b"of-the-site")


@needs_slurm
def test_a_job_of_another_partition_costs_the_controller_no_question(site, work, monkeypatch):
    (work / "bin").mkdir()
    logs = f'#!/bin/sh\necho "$*" >>{work}/asked\nexec /usr/bin/squeue "$@"\n'
    (work / "bin/squeue").write_text(logs)
    (work / "bin/squeue").chmod(0o755)
    (work / "asked").touch()
    monkeypatch.setenv("PATH", f"{work}/bin:{os.environ['PATH']}")
    with Slurm(site, work, more="PrologFlags=contain") as contained:
        contained.start()
        for partition in ("all", "paged"):
            assert contained.call("srun", "-p", partition, "true").returncode == 0
            assert ("RestartCnt" in (work / "asked").read_text()) == (partition == "paged")


@needs_slurm
def test_a_task_is_the_program_that_slurm_finds_and_has_its_name(as_user, work):
    for folder in ("sub", "bin/sub"):
        (work / folder).mkdir(parents=True)
        (work / folder / "tool").write_text('#!/bin/sh\necho "$0" ${PAGELEND_JOB:+paged}\n')
        (work / folder / "tool").chmod(0o755)
    srun = ["env", f"PATH={work}/bin:/usr/bin", "srun", "--mem=100M", "-p"]
    for word, found in (("./sub/tool", "./sub/tool"), ("sub/tool", "bin/sub/tool")):
        assert slurm(as_user, *srun, "all", word).stdout == f"{work}/{found}\n"
        assert slurm(as_user, *srun, "paged", word).stdout == f"{work}/{found} paged\n"


@needs_slurm
def test_a_job_that_a_paged_job_submits_is_no_part_of_it(as_user, program, work):
    (work / "slurm/plugstack.conf").write_text("")  # The plugin would take the token away.
    (work / "script").write_text('#!/bin/sh\necho "[$PAGELEND_JOB]" >token\n')
    submit = ["sbatch", "--wait", "--mem=100M", "-o", "out", "script"]
    done = slurm(as_user, "srun", "--mem=100M", program, "run", "--", *submit)
    assert done.returncode == 0 and (work / "token").read_text() == "[]\n"
    assert (work / "out").read_text() == ""

    step = ["srun", "--mem=100M", "printenv", "PAGELEND_JOB"]
    done = slurm(as_user, "salloc", "--mem=100M", program, "run", "--", *step)
    assert done.returncode == 0 and done.stdout.strip()


@needs_slurm
def test_a_users_own_libraries_do_not_keep_a_task_from_starting(as_user, work):
    for name in ("libstdc++.so.6", "libcrypto.so.3"):
        shutil.copy("/usr/lib/x86_64-linux-gnu/libdl.so.2", work / name)
    task = ["/usr/bin/printenv", "LD_LIBRARY_PATH", "PAGELEND_JOB"]
    done = slurm(as_user, "srun", "-p", "paged", f"--export=ALL,LD_LIBRARY_PATH={work}", *task)
    assert (done.returncode, done.stderr) == (0, "") and done.stdout.startswith(f"{work}\n")


@needs_slurm
def test_a_paged_script_leads_its_process_group(as_user, work):
    (work / "script").write_text(
        """#!/bin/bash -e
        test -n "$PAGELEND_JOB" -a $SLURM_TASK_PID = $$
        mkfifo ready
        sh -c 'echo >ready; exec sleep 100' &
        read <ready
        trap '' TERM
        kill -- -$$
        wait $! || echo ended with $?
        """
    )
    batch = ["sbatch", "--wait", "-p", "paged", "--mem=100M", "-o", "out", "script"]
    assert slurm(as_user, *batch).returncode == 0
    assert (work / "out").read_text().endswith("ended with 143\n")


@needs_slurm
@pytest.mark.open_bug("allocations-miss-memory", r"assert \((137|143), .s", race=True)
def test_a_small_task_fits_a_small_allocation(as_user):
    srun = ["srun", "--mem=10M", "-p"]
    assert slurm(as_user, *srun, "all", "sleep", "2").returncode == 0
    done = slurm(as_user, *srun, "paged", "sleep", "3")
    assert (done.returncode, done.stderr) == (0, "")


# It stands in for runc, and starts the bundle's process without a container.
RUNTIME = """
import json, os, sys
process = json.load(open(sys.argv[1] + "/config.json"))["process"]
environment = dict(entry.split("=", 1) for entry in process["env"])
os.execve(process["args"][0], process["args"], environment)
"""


@needs_slurm
def test_a_container_is_paged_or_told_that_it_is_not(as_user, work):
    (work / "runtime.py").write_text(RUNTIME)
    (work / "slurm/oci.conf").write_text(
        f'RunTimeRun="/usr/bin/python3 {work}/runtime.py %b"\n'
        + "".join(f"RunTime{verb}=/bin/true\n" for verb in ("Query", "Kill", "Delete"))
    )
    (work / "bundle/rootfs").mkdir(parents=True)
    (work / "bundle/config.json").write_text('{"root": {"path": "rootfs"}, "process": {}}')
    srun = ["srun", "--mem=100M", "-p", "paged", f"--container={work}/bundle"]
    done = slurm(as_user, *srun, "/bin/sh", "-c", "echo ran ${PAGELEND_JOB:+paged}")
    assert done.returncode == 0, done.stderr
    assert done.stdout == "ran paged\n" or "pagelend: " in done.stderr, done


@needs_slurm
def test_such_jobs_run_unpaged_with_a_warning_if_they_cannot_be_paged(
    as_user, site, built_program, work
):
    program = copy_job_program(built_program, work, "static")
    static = slurm(as_user, "srun", "-p", "paged", program)
    assert static.returncode == 0
    assert "this job runs unpaged" in static.stderr and "static" in static.stderr

    site.kill()
    done = slurm(as_user, "srun", "-p", "paged", "sh", "-c", "echo right; exit 3")
    assert (done.returncode, done.stdout) == (3, "right\n")
    assert "this job runs unpaged" in done.stderr


def test_the_snakemake_rule_gives_the_output_of_a_plain_run(start_cluster, program, work):
    draw = random.Random(1)
    genome = "".join(draw.choices("ACGT", k=5_000_000))
    (work / "genome.fa").write_text(f">genome\n{genome}\n")
    subprocess.run(["bwa", "index", "genome.fa"], cwd=work, check=True, capture_output=True)
    places = draw.sample(range(len(genome) - 400), 100)
    for mate, gap in ((1, 0), (2, 300)):
        reads = (f"@r{at}\n{genome[at + gap:][:100]}\n+\n{'I' * 100}\n" for at in places)
        (work / f"s_{mate}.fq").write_text("".join(reads))

    cluster = start_cluster(3, memory="8M", disk="none")
    prefix = program.parents[1]
    subprocess.run(
        ["snakemake", "-s", prefix / "share/pagelend/Snakefile", "--cores", "2", "s.sam"]
        + ["--config", "index=genome.fa", "pagelend=" + " ".join(cluster.target(0))],
        env={"PATH": f"{prefix}/bin:/usr/bin", "HOME": str(work)},
        cwd=work,
        check=True,
        timeout=300,
    )
    plain = ["bwa", "mem", "-t", "2", "-K", "10000000", "genome.fa", "s_1.fq", "s_2.fq"]
    assert (work / "s.sam").read_bytes() == subprocess.check_output(plain, cwd=work)
    assert json.loads((work / "s.pagelend.json").read_text())["faults"]["remote"] > 0
