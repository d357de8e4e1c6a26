# systemd did not replace a daemon that died beside a hung file server

KH3 was a suspicion. The reviewer of what the code assumes showed it: `crash-beside-hung-server-ends-all-jobs`. A job that did not use the server was ended after `restart_wait`.

**Cause.** systemd waits for the main process's last thread, and one that waits for FUSE or for a file's lock cannot be killed.

**Fix.** Once only such threads are left, the holder starts an orphan, names it by `MAINPID=`, and kills it when systemd has read that. The holder has the node's lock until then, so the message cannot displace a next daemon.

**What lost.** Reading users' files in another process, which is far more code. Naming the holder's own child, whose end systemd would not see.

**Cost.** The unit has `NotifyAccess=all`. The dead daemon still keeps its memory until the server answers, and another service manager still waits for it.

**Test.** `test_a_process_dies_in_the_place_of_a_daemon_that_cannot_exit`.
