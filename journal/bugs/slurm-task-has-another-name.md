# Under the Slurm plugin a task had another name, or was another program

**How it showed.** A tester of the connectors ran `srun ./tool`, a script that changes its folder and then calls `$(dirname $0)/helper`. It worked in a plain partition, and failed with 127 in a paged one.

**Cause.** Slurm resolves the first word after the plugin has replaced it, and gives the task the result as its name. The plugin passed the word on as it was typed.
Slurm's source shows one more difference: it searches `PATH` for `sub/tool` too, where a shell does not, so the plugin could start another program of that name.

**Fix.** `slurm-task` resolves the word by Slurm's rules. `pagelend jobs` now shows a task's full path. It costs a few lookups for each task.

**Test.** `test_a_task_is_the_program_that_slurm_finds_and_has_its_name` compares both partitions, and fails without it.
