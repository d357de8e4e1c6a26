"""Open bugs that take the simulator's many nodes, or its steady clock, to show."""

import json
import subprocess

import pytest
from pager_kit import run

bug = pytest.mark.open_bug


@pytest.fixture
def simulate(built_program):
    def output(command):
        program, *words = command.split()
        return subprocess.check_output([built_program.parent / program, *words], text=True)

    return output


@bug("over-64-messages", "a node handled", race=True)
@pytest.mark.parametrize(
    "trials, trial", [("starts", "trickle"), ("steady", "start"), ("heal", "apart")]
)
def test_no_node_handles_over_64_messages_of_an_epoch(simulate, trials, trial):
    rows = map(json.loads, simulate(f"sim_coordinator {trials} --rough").splitlines())
    most = max(row["most_messages"] for row in rows if row["trial"] == trial)
    assert most <= 64, f"a node handled {most}"


@bug("pushes-land-on-memory-that-is-taken-back", "pushes were given up")
def test_pushes_land_on_memory_that_stays_idle(simulate):
    said = simulate(
        "pagelend-sim compare moving --nodes 24 --pages 2048 --demand 1.2 --policies pagelend"
    )
    counts = {name: int(count) for name, count in (word.split("=") for word in said.split()[1:])}
    lost = counts["dropped_within_epoch"] + counts["returned_within_epoch"]
    assert 100 * lost <= counts["accepted"], f"{lost} pushes were given up within their epoch"


@bug("sleepers-keep-their-pages", "a busy job dipped", race=True)
@pytest.mark.parametrize("seeds, seconds", [((3,), 15), ((11, 7, 10), 20)])
def test_busy_jobs_keep_their_speed_beside_slow_ones(simulate, seeds, seconds):
    for seed in seeds:
        said = simulate(
            "pagelend-sim sleepers --nodes 16 --pages 4096 --habit slow --threads 1"
            f" --seconds {seconds} --seed {seed} --policies pagelend"
        )
        lowest = min(json.loads(said.removeprefix("pagelend"))["slowest"][9:])
        assert lowest >= 0.8, f"a busy job dipped to {lowest:.0%}"


@bug("pages-lack-protection", "they came from disk", race=True)
def test_second_copies_outlive_a_rack_soon_after_a_job_has_filled_its_heap(built_program):
    case = ["--gtest_also_run_disabled_tests", "--gtest_filter=*OutliveARackSoonAfter*/0"]
    done = subprocess.run(
        [built_program.parent / "sim_test", *case], capture_output=True, text=True
    )
    assert done.stdout.count(": Failure") <= 1, "it has broken another promise"
    assert "[  PASSED  ] 1 test." in done.stdout, done.stdout


FROM_DISK = "pages with second copies came from disk"


@pytest.mark.parametrize(
    "name",
    [
        pytest.param("ARefillThatIsRefused", marks=bug("owner-loses-track-of-copies", FROM_DISK)),
        pytest.param("AfterASweep", marks=bug("sweep-takes-stripes", FROM_DISK, race=True)),
    ],
)
def test_second_copies_stay(built_program, name):
    options = ["--gtest_also_run_disabled_tests", f"--gtest_filter=*DISABLED_*{name}*"]
    said = run([built_program.parent / "owner_test", *options]).stdout
    assert "[  PASSED  ] 1 test." in said, said


def assert_seed_holds(built_program, *words):
    said = run([built_program.parent / "pagelend-sim", "replay", *words]).stdout
    assert said.endswith("every promise held\n"), said.splitlines()[-1]


@bug("failed-unmap-leaves-memory-uncounted", "has an unmarked half", race=True)
@pytest.mark.parametrize("seed", ["9001675", "9001938"])
def test_a_failed_unmap_leaves_no_memory_uncounted(built_program, seed):
    assert_seed_holds(built_program, "--paging", seed)


@bug("two-rare-seeds", "misses went to disk|a job holds 124 OS pages", race=True)
@pytest.mark.parametrize("seed", ["9005677", "--paging 9002067"])
def test_a_rare_seed_keeps_every_promise(built_program, seed):
    assert_seed_holds(built_program, *seed.split())
