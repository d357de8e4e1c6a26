"""A site of three nodes under Debian's Slurm, set up as docs/slurm.md says. The tests share it."""

import json
import os
import re
import shlex
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest
from heap_job import heap_command
from pager_kit import MIB
from test_slurm import needs_slurm

from pagelend.cluster import wait_for
from pagelend.site import Site
from pagelend.slurm import Slurm

pytestmark = needs_slurm

SETTINGS = """
JobSubmitPlugins=lua
Licenses=pagelend:1000,other:5
JobCompType=jobcomp/lua
HealthCheckProgram=/bin/true
HealthCheckInterval=1
"""
# It is called where Slurm sends a finished job's record to its database.
ACCOUNTS = """
function slurm_jobcomp_log_record(job)
  local file = io.open("%s/" .. job.job_id .. ".account", "w")
  file:write(job.admin_comment or "", "\\n")
  file:close()
  return slurm.SUCCESS
end
"""


@pytest.fixture(scope="module")
def shared_slurm(program):
    with tempfile.TemporaryDirectory(prefix="pagelend-") as folder:
        os.chmod(folder, 0o1777)
        site = Site(program, Path(folder, "site"), 3, memory="128M", borrow="4M")
        with Slurm(site, Path(folder), 3, 120, SETTINGS) as slurm:
            slurm.callback(site.kill)
            for node in range(3):
                site.start(node)
            slurm.set_filter('{ nodes = { paged = "120M" } }')
            (slurm.dir / "jobcomp.lua").write_text(ACCOUNTS % folder)
            slurm.start()
            site.wait_until_joined()
            yield slurm


@pytest.fixture
def slurm(shared_slurm):
    yield shared_slurm
    shared_slurm.call("scancel", "--me")
    shared_slurm.set_plugin("")
    wait_for(shared_slurm.is_idle, "Slurm's nodes to be idle", 90)
    wait_for(lambda: all(node.get("jobs") == 0 for node in shared_slurm.site.nodes()), "no jobs")


def heap(megabytes):
    return f"echo | {shlex.join(heap_command(megabytes))}"


def await_state(slurm, job, state):
    wait_for(lambda: set(slurm.show(job, "State").split()) == {state}, f"job {job}: {state}", 240)


def output(slurm, job):
    """Slurm adds this line if its health check meets a step that has no task yet."""
    text = (slurm.work / f"slurm-{job}.out").read_text()
    return re.sub(r"slurmstepd\S*: error: no task list created!\n", "", text)


def report(slurm, name):
    return json.loads((slurm.work / f".local/state/pagelend/{name}.json").read_text())


def test_a_job_larger_than_a_node_borrows_the_rest_and_is_accounted_for(slurm, program):
    job = slurm.submit("--mem=200M", "-L", "other", "-w", "n1", "--wrap", heap(150))
    await_state(slurm, job, "COMPLETED")
    assert output(slurm, job).endswith("\nright\n")
    assert slurm.show(job, "MinMemory") == "120M"
    assert slurm.show(job, "Licenses").endswith(",pagelend:200")

    figures = report(slurm, f"{job}.batch.0")
    peak, borrowed = figures["peak_touched_bytes"], figures["peak_borrowed_bytes"]
    assert 150 * MIB < peak < 200 * MIB and 4 * MIB < borrowed <= 144 * MIB
    assert figures["borrow_limit_bytes"] == 144 * MIB and figures["lost_s"] > 0
    account = (slurm.work / f"{job}.account").read_text()
    sizes = f"may_borrow=144M peak={peak // MIB}M borrowed={borrowed // MIB}M"
    assert re.fullmatch(rf"pagelend\({sizes} lost=[0-9.]+s\)\n", account)
    (listed,) = [each for each in slurm.site.nodes()[1]["accounts"] if each["slurm_id"] == job]
    assert (listed["peak_bytes"], listed["borrowed_bytes"]) == (peak, borrowed)


@pytest.mark.parametrize(
    ("options", "memory", "licences", "granted"),
    [
        ("--mem=120M", "120M", "", None),
        ("--mem=40M --borrow=30", "40M", "pagelend:70", 30),
        ("--mem=40M --borrow=0", "40M", "", 0),
        ("--mem=130M --borrow=10M -L pagelend:1", "120M", "pagelend:140", 84),
        ("--mem=200M -N 2", "120M", "pagelend:400", 144),
        ("--mem-per-cpu=100M -c 2", "120M", "pagelend:200", 144),
        ("--mem-per-cpu=100M -n 2", "100M", "", None),
        ("--mem-per-cpu=100M -n 1 --ntasks-per-node=2", "100M", "", None),
        ("--mem-per-cpu=100M --mincpus=2", "120M", "pagelend:200", 144),
        ("--mem-per-cpu=200M -n 2", "120M", "pagelend:400", 144),
        ("--mem=200M -n 4", "120M", "pagelend:400", 144),
        ("--mem=200M -n 3 --ntasks-per-node=1", "120M", "pagelend:600", 144),
    ],
)
def test_what_the_filter_makes_of_a_request(slurm, options, memory, licences, granted):
    job = slurm.submit("--hold", *options.split(), "--wrap", "true")
    assert slurm.call("scontrol", "update", f"job={job}", "Licenses=").returncode == 0
    assert [slurm.show(job, field) for field in ("MinMemory", "Licenses")] == [memory, licences]
    comment = "(null)" if granted is None else f"pagelend(may_borrow={granted}M)"
    assert slurm.show(job, "Admin_Comment") == comment


def test_tasks_that_each_outgrow_a_node_do_not_share_one(slurm):
    done = slurm.call(
        "srun", "-p", "paged", "--mem-per-cpu=200M", "-n2", "printenv", "SLURM_NODEID"
    )
    assert sorted(done.stdout.split()) == ["0", "1"]


def test_a_user_cannot_change_what_the_grant_was_counted_from(slurm):
    job = slurm.submit("--hold", "--mem=200M", "--wrap", "true")
    for change in (
        "NumNodes=3",
        "NumNodes=1-3",
        "ReqNodeList=n[0-2]",
        "NumCPUs=6",
        "Partition=all",
        "MinMemoryNode=300",
    ):
        assert "denied" in slurm.call("scontrol", "update", f"job={job}", change).stderr
    assert slurm.call("scontrol", "update", f"job={job}", "TimeLimit=5").returncode == 0
    job = slurm.submit("--hold", "-p", "all", "--mem=100M", "--borrow=1G", "--wrap", "true")
    assert "denied" in slurm.call("scontrol", "update", f"job={job}", "Partition=paged").stderr


def test_borrow_reaches_a_jobs_steps_and_not_the_jobs_that_it_submits(slurm):
    script = "srun printenv PAGELEND_SLURM_BORROW; sbatch --parsable -H -p paged --wrap true"
    job = slurm.submit("-p", "all", "--mem=100M", "--borrow=7M", "--wrap", script)
    await_state(slurm, job, "COMPLETED")
    limit, child = output(slurm, job).split()
    assert (limit, slurm.show(child, "Admin_Comment")) == ("7M", "(null)")


def test_a_script_keeps_its_grant_if_the_controller_does_not_answer(slurm):
    copy = slurm.work / "cut-off"
    installed = slurm.site.program.parents[1]
    shutil.copytree(installed, copy, copy_function=os.symlink)
    script = copy / slurm.shipped.relative_to(installed) / "job"
    script.unlink()
    script.symlink_to("/bin/false")
    (slurm.dir / "plugstack.conf").write_text(f"optional {next(copy.rglob('slurm-plugin.so'))}\n")
    job = slurm.submit("--mem=200M", "--wrap", "echo $PAGELEND_SLURM_BORROW $PAGELEND_SLURM_GRANT")
    await_state(slurm, job, "COMPLETED")
    assert output(slurm, job) == "144M\n"
    assert "gets the default" in slurm.call("srun", "-p", "paged", "--mem=200M", "true").stderr


def test_requests_that_cannot_be_met_are_refused(slurm):
    for options in ("-p all --mem=200M", "-p paged --mem=2G", "-p paged --borrow=lots"):
        assert slurm.call("sbatch", *options.split(), "--wrap", "true").returncode != 0
    assert "a size like 30G" in slurm.call("srun", "--borrow=1.5X", "true").stderr


def test_each_node_of_an_srun_gets_the_grant_and_its_own_daemon(slurm):
    srun = ["srun", "-p", "paged", "--mem=200M", "-w", "n0,n2", "sh", "-c"]
    done = slurm.call(*srun, "echo $PAGELEND_SLURM_BORROW ${PAGELEND_RUN_DIR##*/}")
    assert sorted(done.stdout.splitlines()) == ["144M run0", "144M run2"]
    assert "pagelend" not in done.stderr


def test_the_jobs_limit_comes_before_the_partitions_and_the_sites(slurm, program):
    def limit(*options):
        inner = [program, "run", "--borrow", "1G", "--report", "/dev/stdout", "--", "true"]
        done = slurm.call("srun", "-p", "paged", *options, "sh", "-c", '"$@" | cat', "sh", *inner)
        return json.loads(done.stdout)["borrow_limit_bytes"] // MIB

    assert limit() == 4
    slurm.set_plugin("paged:borrow=8M borrow=6M night:borrow=7M")
    assert (limit(), limit("--borrow=16M")) == (8, 16)


def test_a_scripts_own_options_come_before_the_partitions(slurm):
    slurm.set_plugin("scouts=on paged:scouts=off paged:images=off")
    wander = "import os, random; a = bytearray(os.urandom(1 << 20)) * 80\n"
    wander += "for _ in range(2500): a[random.randrange(len(a))]"
    (slurm.work / "options").write_text(
        "#!/bin/sh\n#SBATCH --mem=80M --borrow=100M\n"
        f"export PAGELEND_IMAGES=on\n/usr/bin/python3 -c '{wander}'\n"
    )
    job = slurm.submit("options")
    await_state(slurm, job, "COMPLETED")
    (options,) = report(slurm, f"{job}.batch.0")["programs"].values()
    chosen = {name: (each["setting"], each["set_by"]) for name, each in options.items()}
    assert chosen["scouts"] == ("off", "the site's configuration")
    assert chosen["images"] == ("on", "the environment")


def test_jobs_wait_while_there_is_nothing_to_lend(slurm):
    def await_wait(job):
        wait_for(lambda: slurm.show(job, "Reason") == "Licenses", f"job {job} to wait")

    with slurm.following():
        try:
            for node in (1, 2):
                slurm.site.call(node, "drain")
            wait_for(lambda: slurm.held_back() >= 1000 - 128, "the licences to follow")
            first, second = (
                slurm.submit("--mem=200M", "--wrap", "exec sleep 600") for _ in range(2)
            )
            await_wait(first)
            assert slurm.call("srun", "-p", "paged", "--mem=100M", "true").returncode == 0
            assert slurm.show(first, "State") == "PENDING"
        finally:
            for node in (1, 2):
                slurm.site.call(node, "drain", "--undo")
        await_state(slurm, first, "RUNNING")
        await_wait(second)
        slurm.call("scancel", first)
        await_state(slurm, second, "RUNNING")
    assert slurm.held_back() == 0


@pytest.mark.parametrize(
    "options",
    [
        "--mem=40M -w n2",
        "--mem=40M -w n2 '--comment=a\nNodes=n2 Mem=9999'",
        "--mem-per-cpu=20M -c 2 -w n2 '--job-name=a\nNodes=n2 Mem=9999'",
        "--mem-per-cpu=20M -n 4 -w n1,n2",
    ],
)
def test_the_prolog_holds_back_what_the_job_has_asked_for(slurm, options):
    def is_about(megabytes):
        return abs(slurm.site.nodes()[2]["borrowable_bytes"] / MIB - megabytes) < 8

    job = slurm.submit("-p", "all", *shlex.split(options), "--wrap", "exec srun sleep 600")
    wait_for(lambda: is_about(88), "the prolog")
    slurm.call("scancel", job)
    wait_for(lambda: is_about(128), "the epilog")


def test_a_script_and_its_step_share_the_jobs_memory(slurm):
    def resident():
        return [each["resident_bytes"] for each in slurm.site.nodes()[0].get("job_list", [])]

    hold = shlex.join(heap_command(90))
    inner = f"(until test -e go; do sleep 0.1; done; echo) | srun -u {hold} >step; echo"
    job = slurm.submit("--mem=120M", "--borrow=200M", "-w", "n0", "--wrap", f"({inner}) | {hold}")
    files = [slurm.work / "step", slurm.work / f"slurm-{job}.out"]
    for file in files:
        wait_for(lambda it=file: it.exists() and "ready" in it.read_text(), "a heap", 180)
    assert len(sizes := resident()) == 2 and sum(sizes) < 96 * MIB
    (slurm.work / "go").touch()
    await_state(slurm, job, "COMPLETED")
    assert all(each.endswith("\nright\n") for each in (files[0].read_text(), output(slurm, job)))
    assert int(re.search(r"peak=(\d+)M", slurm.show(job, "Admin_Comment"))[1]) > 180


def test_only_a_job_that_pagelend_has_ended_is_requeued(slurm):
    slurm.set_plugin("requeue=1 ended_status=140")
    # The script's parent is its job's relay.
    script = "test $SLURM_ARRAY_TASK_ID = 0 && exit 125; kill -KILL $PPID; sleep 600"
    job = slurm.submit("--mem=100M", "--array=0-1", "--wrap", script)
    wait_for(lambda: slurm.show(f"{job}_1", "RestartCnt") == "1", "the requeue", 60)
    await_state(slurm, f"{job}_0", "FAILED")
    await_state(slurm, f"{job}_1", "PENDING")
    assert report(slurm, f"{job}.batch.0")["error"] == "its relay was killed"

    of_its_submitter = "--export=ALL,SLURM_RESTART_COUNT=1"
    job = slurm.submit("--mem=100M", "--array=1", "-w", "n0", of_its_submitter, "--wrap", script)
    wait_for(lambda: slurm.show(job, "RestartCnt") == "1", "its own first requeue", 60)
    await_state(slurm, job, "PENDING")
    # Slurm would wait for two minutes, until the first node takes the job again.
    again = ["scontrol", "update", f"job={job}", "ReqNodeList=n1", "StartTime=now"]
    subprocess.run([*slurm.as_root, *again], check=True, timeout=60)
    await_state(slurm, job, "FAILED")
    assert slurm.show(job, "RestartCnt") == "1"
    assert slurm.show(job, "exit_code") == str(140 << 8)


def finished(slurm, options, script):
    job = slurm.submit(*options.split(), "--wrap", script)
    wait_for(
        lambda: set(slurm.show(job, "State").split()) <= {"COMPLETED", "FAILED"}, "its end", 240
    )
    return job, output(slurm, job)


def test_a_step_has_the_settings_of_the_partition_that_its_job_has_got(slurm):
    slurm.set_plugin("paged:borrow=8M night:borrow=7M")
    step = "srun sh -c 'echo ${PAGELEND_JOB:+paged} $PAGELEND_SLURM_BORROW'"
    job, said = finished(slurm, "-p paged,night --mem=100M", step)
    assert said == {"paged": "paged 8M\n", "night": "paged 7M\n"}[slurm.show(job, "Partition")]


def test_each_component_of_a_step_has_its_own_partition_and_account(slurm, program):
    shows = "sh -c 'echo ${PAGELEND_JOB:+paged} $SLURMD_NODENAME'"
    options = "-w n0 --mem=200M : -p paged -w n1 --mem=200M : -p all -w n2 --mem=100M"
    script = f"srun {shows} : {shows} : {shows}; srun true : sh -c {shlex.quote(heap(120))}"
    job, said = finished(slurm, options, script)
    assert {"paged n0", "paged n1", "n2", "right"} <= set(said.splitlines()), said
    second = slurm.work / f"{int(job) + 1}.account"
    assert "peak=" in wait_for(lambda: second.exists() and second.read_text(), "its account")


def test_a_step_cannot_change_its_grant(slurm):
    forged = "PAGELEND_SLURM_GRANT=$SLURM_JOB_ID:999M srun printenv PAGELEND_SLURM_BORROW"
    assert finished(slurm, "--mem=200M", forged)[1] == "144M\n"


def test_a_script_does_not_take_its_submitters_step(slurm):
    job, _ = finished(
        slurm, "--mem=100M --export=ALL,SLURM_STEP_ID=0", "kill -KILL $PPID; sleep 600"
    )
    assert report(slurm, f"{job}.batch.0")["error"] == "its relay was killed"


def test_the_steps_of_a_borrower_get_their_cpus_part_of_its_memory(slurm):
    """Its submitter has asked for memory in the same way."""
    step = "timeout 60 srun --quiet -n1 --exact"
    script = f"mkfifo pipe; {step} sh -c 'echo hello >pipe' & {step} cat pipe; wait"
    options = "-N1 -n2 --mem-per-cpu=100M --export=ALL,SLURM_MEM_PER_CPU=30"
    assert finished(slurm, options, script)[1] == "hello\n"


@pytest.mark.parametrize(
    ("options", "shape"), [("-N2 -n3 --mem-per-cpu=100M", "2 2,1"), ("-N1-3 --mem=200M", "1 1")]
)
def test_a_borrower_gets_no_more_tasks_or_nodes_than_were_counted(slurm, options, shape):
    script = "echo $SLURM_JOB_NUM_NODES $SLURM_TASKS_PER_NODE"
    assert finished(slurm, options, script)[1] == f"{shape}\n"


def test_a_borrower_with_a_choice_of_licences_gets_the_first(slurm):
    job = slurm.submit("--hold", "--mem=200M", "-L", "other:2|another", "--wrap", "true")
    assert slurm.show(job, "Licenses") == "other:2,pagelend:200"


def limit_in(slurm, report):
    return json.loads((slurm.work / report).read_text())["borrow_limit_bytes"]


def test_a_step_borrows_less_than_its_job(slurm):
    def step(name, *options):
        inner = slurm.site.command(0, "run", "--report", name, "--", "true")
        return shlex.join(["srun", *options, *inner])

    script = f"{step('less.json', '--borrow=7M')}; {step('all.json')}"
    job = slurm.submit("-w", "n0", "--mem=100M", "--borrow=30M", "--wrap", script)
    await_state(slurm, job, "COMPLETED")
    assert [limit_in(slurm, name) for name in ("less.json", "all.json")] == [7 * MIB, 30 * MIB]


@pytest.fixture
def asks_for_cgroup(work):
    """A pipe. A task writes its job and pid there, and is put in a cgroup that limits nothing."""
    v1 = Path("/sys/fs/cgroup/pids")
    path = (v1 if v1.is_dir() else v1.parent) / work.name
    if not os.access(path.parent, os.W_OK):
        pytest.skip("needs a cgroup of its own")
    path.mkdir()

    def serve():
        job, task = (work / "ask").read_text().split()
        (path / f"job_{job}").mkdir()
        (path / f"job_{job}/cgroup.procs").write_text(task)
        (work / "ask.done").write_text("")

    for name in ("ask", "ask.done"):
        os.mkfifo(work / name)
        (work / name).chmod(0o666)
    threading.Thread(target=serve, daemon=True).start()
    yield work / "ask"
    for each in (*path.glob("job_*"), path):
        wait_for(lambda: subprocess.run(["rmdir", each]).returncode == 0, "an empty cgroup", 60)


@pytest.mark.parametrize(
    "way",
    [
        'env -i "$@"',
        'PAGELEND_SLURM_JOB=9999 PAGELEND_SLURM_BORROW=1G "$@"',
        '(sh -c \'sleep 0.5; exec env -i "$@"\' sh "$@" &) | cat',
        'echo $SLURM_JOB_ID $$ >"$ASK" && cat "$ASK.done" && '
        'setsid -f sh -c \'sleep 0.5; exec env -i "$@"\' sh "$@" | cat',
    ],
    ids=["emptied", "changed", "in an orphan", "in an orphan with its own session"],
)
def test_a_task_that_is_not_paged_keeps_its_jobs_limit_without_its_variables(
    slurm, asks_for_cgroup, way
):
    """The last one puts the task in a cgroup of its job, as proctrack/cgroup does."""
    inner = slurm.site.command(0, "run", "--report", "limit.json", "--", "/bin/true")
    step = ["srun", "-p", "paged", "-w", "n0", "--mem=100M", "--borrow=1M", "sh", "-c", way, "sh"]
    (slurm.work / "limit.json").unlink(missing_ok=True)
    done = slurm.call("env", "PAGELEND_SLURM=off", f"ASK={asks_for_cgroup}", *step, *inner)
    assert done.returncode == 0, done.stderr
    assert limit_in(slurm, "limit.json") == MIB, "it has another limit"


def test_the_peak_has_what_the_tasks_held_together_and_have_freed(slurm):
    (slurm.work / "holds.py").write_text(
        """import glob, os, time
def meet(name):
    open(f"{name}.{os.environ['SLURM_PROCID']}", "w").close()
    while len(glob.glob(f"{name}.*")) < 2:
        time.sleep(0.05)
held = os.urandom(90 << 20)
meet("held")
del held
meet("freed")
"""
    )
    job = slurm.submit("-N1", "-n2", "--mem=250M", "--wrap", "srun /usr/bin/python3 holds.py")
    await_state(slurm, job, "COMPLETED")
    peak = int(re.search(r"peak=(\d+)M", slurm.show(job, "Admin_Comment"))[1])
    assert 170 <= peak < 260
