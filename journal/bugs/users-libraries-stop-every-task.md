# Under the plugin, an old libstdc++ in LD_LIBRARY_PATH failed every task

**How it showed.** A tester of the connectors set `LD_LIBRARY_PATH` as an environment module does. Even `srun echo` then failed with "GLIBCXX_3.4.29 not found", for a user who had never asked for paging.

**Cause.** `slurm-task` and `pagelend` start in the job's environment, and loaded the job's libraries.

**Fix.** Both have the system's library folder as their `RPATH`, which comes before that variable. So `pagelend run` by hand is mended too. The command still gets the variable.
`pagelend-static` would have served the plugin alone, and knows only the accounts in `/etc/passwd`.

**Test.** `test_a_users_own_libraries_do_not_keep_a_task_from_starting` fails without the fix.

**Cost.** `LD_LIBRARY_PATH` can no longer replace a library of `pagelend` that the system has.
