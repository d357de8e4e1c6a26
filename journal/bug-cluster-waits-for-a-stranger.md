# A local cluster's verbs hung beside any hung process

**How it showed.** Three fixers found `cluster kill`, `pause` and `down` asleep in `access_remote_vm` for eight minutes, all at once. A tester's deadlock was running on the same machine.

**Cause.** The verbs find a node's jobs by reading every process's environment. That takes the process's mapping lock, and no flag tells the kernel not to wait.

**Fix.** A thread reads them. A process that gives no answer in 5 s is passed over, and is still found if its parent belongs to the node.

**Test.** `test_verbs_do_not_wait_for_a_hung_stranger`. A pipe stands in for the hung process's file, since a real lock would hold up every other test.

**Cost.** 5 s for each hung process, once in a command.

**Not changed.** `pagelend run` reads its user's processes in the same way when a job is ended, and would wait for one of those.
