"""With lines, the child that an `ends_on` handler forks to tidy up dies of SIGSEGV.

What happens: a program's entry has `lines = "auto"` and `ends_on = ["SIGTERM"]`. Its handler
forks a child that runs `rm`, waits for it and exits. If the signal meets the thread inside a
stub, the child crashes, and the file stays. What should: a handler that only tidies up and ends
the process works (docs/options.md). The control has `--lines off`.
"""
from pathlib import Path

import job_kit
import kit


def case() -> kit.Verdict:
    program = kit.build("tidy_up.c")
    plain = kit.must(program)
    Path("pagelend").mkdir()
    Path("pagelend/programs.toml").write_text(
        '[[program]]\nname = "tidy_up"\nlines = "auto"\nends_on = ["SIGTERM"]\n'
    )
    with kit.cluster(job_kit.NODES):
        for run in range(4):
            job, _ = job_kit.job(
                program, "--lines off" * kit.CONTROL, f"XDG_CONFIG_HOME={Path.cwd()}"
            )
            if (job.status, job.output) != (0, plain) or Path("scratch").exists():
                return (
                    False,
                    (
                        f"run {run + 1}: {job}; the file is"
                        f" {'still there' if Path('scratch').exists() else 'gone'}"
                    ),
                )
    return True, "4 runs tidied up"


kit.main(case)
