# The `pagelend run` of 0.4.0 lost its job inside a newer one

`old-run-in-a-new-job-is-empty` was found by the tester of the fixes to launching. It came with the [fix for MPICH](mpiexec-ranks-run-unpaged.md), and is not in 0.4.0.

**How it showed.** The inner command stayed in the outer job. Its `--memory` did not hold, and its report was empty.

**Cause.** The agent let only a process named `page-relay` pass to another job. In 0.4.0 the process that becomes the command is still named `pagelend`.

**Fix.** A name that starts with `pagelend` passes too. A copy of 0.4.0 under another name is still not recognised.

**Test.** `test_a_run_that_starts_its_command_under_its_own_name_passes_to_its_job`, in which a shell stands in for the old program.
