# A job's comment steered the prolog

Found by the tester of Slurm: `comment-steers-the-prolog`. A job of 50M with the line `Nodes=x Mem=999999` in its comment made its node lend nothing for a minute.

**Cause.** The prolog searched all of `scontrol show job`, which prints the user's texts as they are. The job's name does the same, and comes first, so no place in that output is safe.

**Fix.** `squeue` gives the job's nodes and memory in fields without such text. For a job on like nodes that is the answer. Otherwise `scontrol` is still asked, but believed only up to the job's memory less the least that its other nodes have. That costs such a job a second question to the controller.

**What lost.** The average of the nodes, which frees too little on the fuller ones.

**Test.** `test_the_prolog_holds_back_what_the_job_has_asked_for`.
