# A worker that was killed inside `fork` ended its whole job

**How it showed.** A tester of the core sent SIGTERM to workers that were forking. One kill in about 230 ended the job, with "the node could not see the parent's mappings". 0.2.0 did not do that in 2,500.
We had suspected it before, and had given up after 270 kills that showed nothing.

**Cause.** The node reads the parent's mappings while that waits inside the fork. A dying parent shows none. The fork then fails, but the kernel may not yet have torn down the child's memory, and the node asked only once.

**Fix.** Such a child is no longer judged at once. Nothing is loaded for it, and the job is ended only if the child faults, changes its mappings or starts an agent. Its record still says that the fork is unfinished, so the next daemon does the same.

**Test.** The scenario `workers_are_killed_inside_fork` failed 6 times of 6 without the fix. Its workers have 2,000 mappings, so that reading them takes long.

**Cost.** The child that never ran keeps its tables for up to half a second.
