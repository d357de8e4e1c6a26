"""Which options a process gets, from whom, and what its job's report says of them."""

import contextlib
import hashlib
import json
import os
import resource
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, copy_job_program, run, run_job

from pagelend.cluster import wait_for

ENTRY = '[[program]]\nname = "prober"\nlines = "always"\n'
NOT_LISTED = "{} got no lines: its executable or a library is not listed"
UNLISTED = "'--lines auto' may make {} quicker, if no program of the job reads its own code"
THREAD_AFTER_THREAD = """
import os, random, threading
heap = os.urandom(64 << 20)
for _ in range(50):
    thread = threading.Thread(target=lambda: [random.choice(heap) for _ in range(200)])
    thread.start()
    thread.join()
"""


@pytest.fixture
def prober(built_program, work):
    """prober(name) gives the program under that name."""
    copy_job_program(built_program, work, "probing_library")
    return lambda name="prober": shutil.copy(built_program.parent / "job_named_prober", work / name)


@pytest.fixture
def users_file(work, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(work / "config"))
    (work / "config/pagelend").mkdir(parents=True)
    return work / "config/pagelend/programs.toml"


@pytest.fixture
def entry(prober, work):
    """An entry that lists the prober and its library."""
    files = (Path(prober()), work / "job_probing_library")
    return (
        ENTRY + f"digests = {[hashlib.sha256(each.read_bytes()).hexdigest() for each in files]}\n"
    )


@pytest.fixture
def lending(start_cluster):
    return start_cluster(7, memory="32M", disk="none", net_delay=0)


class Probing:
    def __init__(self, cluster, process):
        self.cluster, self.process, self.report = cluster, process, None

    def is_changed(self):
        print(file=self.process.stdin, flush=True)
        return {"changed\n": True, "unchanged\n": False}[self.process.stdout.readline()]

    def until_changed(self):
        wait_for(self.is_changed, "a patch", 60)

    def until_advised(self, words):
        def is_advised():
            jobs = json.loads(self.cluster.call("jobs", "--json", "--dir", self.cluster.dir))
            own = [job for job in jobs if job["pid"] == self.process.pid]
            return any(words in sentence for job in own for sentence in job["advice"])

        wait_for(is_advised, f"the advice {words!r}", 60)


@contextlib.contextmanager
def probing(cluster, command, options=(), changes=False):
    """Runs the prober until the block ends, and gives the job its `report` then."""
    report = cluster.dir.parent / f"report-{Path(command[-2]).name}.json"
    words = cluster.job(0, command, report)
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([*words[:2], *options, *words[2:]], text=True, **pipes) as process:
        job = Probing(cluster, process)
        yield job
        said = process.communicate("", TIMEOUT)
    assert (process.returncode, *said) == (0, "changed\n" if changes else "unchanged\n", "")
    job.report = json.loads(report.read_text())
    assert (job.report["lines"]["patched_loads"] > 0) == changes


def settings_in(report, program="prober"):
    options = report["programs"][program]
    return {name: (each["setting"], each["set_by"]) for name, each in options.items()}


def follow_advice(program, report, *options):
    """Runs the command that the job was told."""
    (sentence,) = (each for each in report["advice"] if "run: pagelend allow-lines " in each)
    done = run([program, *shlex.split(sentence.split("run: pagelend ")[1]), *options])
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout


@pytest.mark.parametrize("name", ["bwa", "classify"])
def test_a_name_gives_no_lines_but_the_command_that_does(lending, prober, users_file, name):
    command = [prober(name), "own"]
    with probing(lending, command) as job:
        job.until_advised(NOT_LISTED.format(name))
    assert follow_advice(lending.program, job.report).endswith(f"Listed in {users_file}.\n")
    assert "Already listed" in follow_advice(lending.program, job.report)
    with probing(lending, command, changes=True) as job:
        job.until_changed()


def test_an_unlisted_program_gets_scouts_and_advice(lending, prober, users_file):
    name = "it's a $prober"
    with probing(lending, [prober(name), "own"]) as job:
        job.until_advised(UNLISTED.format(name))
    assert f"/{name}\n" in follow_advice(lending.program, job.report)
    assert job.report["run_ahead"]["runs"] > 0
    assert any(sentence.startswith(UNLISTED.format(name)) for sentence in job.report["advice"])
    assert job.report["programs"][name]["lines"]["why_not"] == "it is not a listed program"
    assert settings_in(job.report, name) == {
        "scouts": ("on", "default"),
        "lines": ("off", "default"),
        **dict.fromkeys(("images", "imports"), ("on", "default")),
    }


def test_an_entry_reaches_its_program_behind_a_shell_and_an_exec(
    lending, prober, users_file, entry
):
    users_file.write_text(entry.replace('"prober"', '["other", "prober-*"]'))
    wrapped = ["sh", "-c", 'cat | perl -e "exec @ARGV" "$0" "$1"', prober("prober-avx2"), "own"]
    with probing(lending, wrapped, changes=True) as job:
        job.until_changed()
    lines = job.report["programs"]["prober-avx2"]["lines"]
    assert lines == {"setting": "always", "set_by": "the user's file", "used": True}


@pytest.mark.parametrize("changed", ["prober", "job_probing_library"])
def test_an_entry_gives_no_lines_to_a_changed_build(lending, users_file, entry, work, changed):
    users_file.write_text(entry)
    with (work / changed).open("ab") as file:
        file.write(b"\0")
    with probing(lending, [work / "prober", "own"]) as job:
        job.until_advised(NOT_LISTED.format("prober"))


def test_the_digest_is_that_of_the_file_that_is_mapped(lending, prober, users_file, entry, work):
    """The program starts by a descriptor, and a listed build has the path that /proc shows."""
    users_file.write_text(entry.replace('"prober"', '"prober*"'))
    prober("prober (deleted)")
    script = 'echo >>"$0" && exec 3<"$0" && rm "$0" && exec /proc/self/fd/3 "$1"'
    with probing(lending, ["sh", "-c", script, work / "prober", "own"]) as job:
        job.until_advised(NOT_LISTED.format("prober (deleted)"))


def test_a_listed_library_is_changed(lending, prober, users_file, entry):
    users_file.write_text(entry)
    with probing(lending, [prober(), "library"], changes=True) as job:
        job.until_changed()


def test_a_partitions_setting_is_no_word_for_every_program(lending, prober, monkeypatch):
    monkeypatch.setenv("PAGELEND_SLURM_LINES", "always")
    with probing(lending, [prober(), "own"]) as job:
        job.until_advised(NOT_LISTED.format("prober"))
    with probing(lending, [prober(), "own"], ["--lines=always"], changes=True) as job:
        job.until_changed()


def test_a_site_lists_a_build_for_all_its_users(make_site, program, prober, users_file):
    config = make_site(1).config(0)
    before = config.read_text()
    done = run([program, "allow-lines", "--site", "--config", config, prober()])
    assert done.returncode == 0 and not users_file.exists(), done.stderr
    assert config.read_text().startswith(before + "\n[[program]]\n")
    digests = run(["sha256sum", prober(), Path(prober()).with_name("job_probing_library")]).stdout
    assert done.stdout == f"{digests}Listed in {config}.\n"


def test_a_script_is_not_listed(program, users_file):
    done = run([program, "allow-lines", "kraken2"])
    assert done.returncode != 0 and "name the program that does its work" in done.stderr
    assert not users_file.exists()


def test_a_build_is_not_listed_without_a_library_that_it_needs(program, users_file, work):
    """As when its module is not loaded, or sudo has dropped LD_LIBRARY_PATH."""
    library, tool = work / "libpart.so", work / "tool"
    run(["gcc", "-shared", "-xc", "-", "-o", library], input="int part() { return 0; }")
    source = "int part(); int main() { return part(); }"
    run(["gcc", "-xc", "-", f"-L{work}", "-lpart", "-o", tool], input=source)
    done = run([program, "allow-lines", tool])
    assert done.returncode != 0 and "needs libpart.so, which is not found" in done.stderr
    assert not users_file.exists()
    done = run([program, "allow-lines", tool, library])
    assert done.stdout == f"{run(['sha256sum', tool, library]).stdout}Listed in {users_file}.\n"


def test_nor_for_a_site_that_has_no_configuration(program, work):
    done = run([program, "allow-lines", "--site", "--config", work / "missing.toml", "bwa"])
    assert done.returncode != 0 and f"cannot read {work}/missing.toml" in done.stderr
    assert not (work / "missing.toml").exists()


def test_a_program_with_a_handler_is_told_why_it_got_no_lines(lending, prober, users_file, entry):
    users_file.write_text(entry)
    with probing(lending, [prober(), "handler"]) as job:
        job.until_advised("prober got no lines: it has signal handlers")
    assert job.report["programs"]["prober"]["lines"]["why_not"] == "it has signal handlers"


def test_lines_come_once_the_agent_no_longer_refuses(lending, prober, users_file, entry):
    users_file.write_text(entry)
    limited = ["sh", "-c", 'ulimit -S -v 8000000 && echo $$ && exec "$0" "$1"', prober(), "own"]
    with probing(lending, limited, changes=True) as job:
        pid = int(job.process.stdout.readline())
        job.until_advised("a limit on its addresses")
        resource.prlimit(pid, resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
        job.until_changed()


def test_a_program_without_scouts_is_told_of_them(lending, prober, users_file):
    users_file.write_text('[[program]]\nname = "*"\nscouts = "off"\nlines = "off"\n')
    with probing(lending, [prober(), "own"]) as job:
        pass
    assert job.report["run_ahead"]["runs"] == 0
    assert job.report["advice"] == [
        "'--scouts on' may make prober quicker. It has none now, since the user's file says off"
    ]


def test_a_job_that_mostly_waits_names_the_option(start_cluster, prober, monkeypatch):
    monkeypatch.setenv("PAGELEND_ADVICE", "on")
    cluster = start_cluster(7, memory="32M", disk="none", net_delay="500us")
    with probing(cluster, [prober(), "own"], ["--scouts=off"]) as job:
        advice = job.process.stderr.readline()
    assert "waiting for pages" in advice and "'--scouts on' may make prober quicker" in advice


def test_a_job_is_told_that_its_node_can_start_no_scout(lending, prober, built_program, work):
    lending.kill(0)
    restart = [lending.program, "cluster", "restart", "--dir", lending.dir, 0]
    assert run([built_program.parent / "job_without_io_uring", *restart]).returncode == 0
    with probing(lending, [prober(), "own"]) as job:
        job.until_advised("prober got no scouts: the node cannot start one")
    assert "perf_event_open" in job.report["programs"]["prober"]["scouts"]["why_not"]
    before = lending.log(0).count("pagelend-scout:")
    assert (
        run_job(lending, work, ["/usr/bin/python3", "-c", THREAD_AFTER_THREAD])[0].returncode == 0
    )
    assert 0 < lending.log(0).count("pagelend-scout:") - before < 10, "one try for each thread"


def test_an_entry_fits_a_program_that_only_its_container_can_open(
    lending, prober, users_file, entry, work
):
    users_file.write_text(entry)
    inside = ["--tmpfs", "/mnt", "--ro-bind", prober("outside"), "/mnt/prober"]
    library = ["--setenv", "LD_LIBRARY_PATH", work]
    container = [
        "bwrap",
        "--unshare-all",
        "--dev-bind",
        "/",
        "/",
        "--proc",
        "/proc",
        *inside,
        *library,
    ]
    with probing(lending, [*container, "/mnt/prober", "own"], changes=True) as job:
        job.until_changed()


def test_the_entries_and_the_advice_outlive_the_daemon(lending, prober, users_file, entry):
    users_file.write_text(entry.replace('"prober"', '"prober*"'))
    prober("prober-later")
    script = '"$0" handler < /dev/null > /dev/null && echo && read go && exec "$0-later" "$1"'
    with probing(lending, ["sh", "-c", script, prober(), "own"], changes=True) as job:
        job.process.stdout.readline()
        users_file.unlink()
        lending.kill_daemon(0)
        lending.restart(0)
        print(file=job.process.stdin, flush=True)
        job.until_changed()
    assert job.report["takeovers"] == 1
    for name in ("prober", "prober-later"):
        assert settings_in(job.report, name)["lines"] == ("always", "the user's file")


def test_the_nearest_setting_wins(make_site, prober, users_file, work):
    site = make_site(1)
    everything = 'lines = "auto"\nscouts = "on"\nimages = "on"\nimports = "on"\n'
    with site.config(0).open("a") as config:
        config.write(f'[[program]]\nname = "prober"\n{everything}')
    users_file.write_text(
        '[[program]]\nname = "prober"\nimages = "off"\nscouts = "on"\n'
        '[[program]]\nname = "*"\nimages = "on"\nlines = "always"\n'
    )
    command = site.command(0, "run", "--lines=off", "--report=report", "--", prober(), "own")
    variables = {**os.environ, "PAGELEND_LINES": "always", "PAGELEND_SCOUTS": "off"}
    done = run(command, cwd=work, env=variables, input="")
    assert (done.returncode, done.stdout, done.stderr) == (0, "unchanged\n", "")
    assert settings_in(json.loads((work / "report").read_text())) == {
        "lines": ("off", "the command line"),
        "scouts": ("off", "the environment"),
        "images": ("off", "the user's file"),
        "imports": ("on", "the site's configuration"),
    }


def test_a_wrong_file_stops_the_job_before_it_starts(cluster, users_file, work):
    users_file.write_text(ENTRY.replace("always", "on"))
    done, _ = run_job(cluster, work, ["echo", "started"])
    message = f"pagelend: {users_file}:3: lines: write auto, always or off, in quotes\n"
    assert (done.returncode, done.stdout, done.stderr) == (125, "", message)


def test_the_file_is_in_the_home_folder_by_default(cluster, work):
    (work / ".config/pagelend").mkdir(parents=True)
    (work / ".config/pagelend/programs.toml").write_text("[program]\n")
    variables = {**os.environ, "HOME": str(work), "XDG_CONFIG_HOME": ""}
    done, _ = run_job(cluster, work, ["true"], env=variables)
    assert done.returncode == 125 and "starts with the line [[program]]" in done.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_the_home_folder_is_found_without_an_environment(cluster, work):
    (work / ".config/pagelend").mkdir(parents=True)
    (work / ".config/pagelend/programs.toml").write_text("[program]\n")
    (work / "passwd").write_text(f"root:x:0:0::{work}:/bin/sh\n")
    script = 'mount --bind passwd /etc/passwd && exec env -i "$@"'
    done, _ = run_job(cluster, work, ["true"], prefix=["unshare", "-m", "sh", "-c", script, "sh"])
    assert done.returncode == 125 and "starts with the line [[program]]" in done.stderr
