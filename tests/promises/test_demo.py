"""What `make demo` runs, with fewer reads."""

import subprocess

from .rounds import PROGRAM, REPOSITORY


def test_the_demo_gives_the_answer_of_a_plain_run():
    command = [REPOSITORY / "bench" / "run", "demo", "--pairs", "300", "--pagelend", PROGRAM]
    done = subprocess.run(command, capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stderr
    assert "The output is that of the plain run, byte for byte" in done.stdout
