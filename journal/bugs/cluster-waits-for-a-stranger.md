# A local cluster's verbs hung beside any hung process

**How it showed.** Three fixers found `cluster kill`, `pause` and `down` asleep in `access_remote_vm` for eight minutes, all at once. A tester's deadlock was running on the same machine.

**Cause.** The verbs find a node's jobs by reading every process's environment. That takes the process's mapping lock, and no flag tells the kernel not to wait.

**Fix.** A thread reads them. A process that gives no answer in 5 s is passed over, and is still found if its parent belongs to the node.

**Test.** `test_verbs_do_not_wait_for_a_hung_stranger`. A pipe stands in for the hung process's file, since a real lock would hold up every other test.

**Cost.** 5 s for each hung process, once in a command.

**The daemon and the holder** read all of a user's processes in the same way when a job has lost its keeper, as its fixer saw by reading. Beside a hung one, the job's small processes lived on, and the job was never over.
Each such job also used up threads of the 16 that its user has in the daemon. They now search as the verbs do, and so does the daemon's search for processes that share a dead one's memory.
`test_a_hung_stranger_keeps_no_job_alive` hung before. It costs a thread for each search. `pagelend run` reads only its own job's processes.
