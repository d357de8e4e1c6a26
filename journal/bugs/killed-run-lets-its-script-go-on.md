# A script went on after its `pagelend run` was killed

Found by the tester of Slurm: `killed-run-lets-its-script-go-on`. After SIGKILL to `pagelend run`, a stage committed half a result.

**Cause.** The keeper told the node first, which killed the large processes at once. The small ones saw that. Killing the relay did the same through the command's parent-death signal.

**Fix.** The keeper [stops and kills all its descendants](../decisions/ending-a-job.md), and then tells the node. It costs nothing that was measured.

**Test.** `test_no_stage_commits_half_a_result`, with the victims `run`, `keeper`, `relay` and `run keeper`.
