# A script commits half a result if its caller exits as the job is ended (open)

`orphaned-group-goes-on` was found by the tester of the fixes to launching. This way to half a result is not in 0.4.0, which killed parents first.

**How it shows.** A script under `nohup` ends with `pagelend run -- sh -c 'x=$(producer); commit'`, and `pagelend run` is killed. `commit` then ran in 7 of 20 jobs that had 32 more processes, and in 1 of 20 that had 4. It never did if the script stayed for 0.3 s.

**Cause.** The script leads the job's process group, and exits while the keeper [stops the job](ending-a-job.md). The kernel then continues the orphaned group: another member gets a SIGCONT with `SI_KERNEL`. `StoppedProcesses` stops nobody twice, and kills children before their parents.

**Test.** `test_a_job_ends_as_a_whole_though_the_script_that_started_it_exits` in `test_interrupted_endings.py`.
