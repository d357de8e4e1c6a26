# A script commits half a result if its caller exits as the job is ended

`orphaned-group-goes-on` was found by the tester of the fixes to launching. This way to half a result is not in 0.4.0, which killed parents first.

**How it shows.** A script under `nohup` ends with `pagelend run -- sh -c 'x=$(producer); commit'`, and `pagelend run` is killed. `commit` then ran in 7 of 20 jobs that had 32 more processes, and in 1 of 20 that had 4. It never did if the script stayed for 0.3 s.

**Cause.** The script leads the job's process group, and exits while the keeper [stops the job](ending-a-job.md). The kernel then continues the orphaned group: another member gets a SIGCONT with `SI_KERNEL`. `StoppedProcesses` stops nobody twice, and kills children before their parents.

**Fix.** When `pagelend run` or the keeper dies, the relay leaves the command's group. The command then has a parent elsewhere in the session, so the group cannot be orphaned before the command dies, which is last. The keeper waits for that before it stops anybody.

Two other ways were weighed and not built. Stopping everybody again leaves the time between the first kill and the last. Killing parents first fails a stage that reads from its parent.

**Cost.** The job runs on until the relay gets a core, and for at most 1 s.

**Left, from the code.** The group can still be orphaned if the relay is stopped or dead, or if the caller happens to exit just as the job is ended for another reason.

**Test.** `test_a_job_ends_as_a_whole_though_the_script_that_started_it_exits` in `test_interrupted_endings.py`.
