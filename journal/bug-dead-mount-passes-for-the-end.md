# A dead mount's error passes for the end of a file

**Open.** It can give a short result with status 0, if both of a mount's processes are killed at once, or after `umount -f`.

**How it shows.** The kernel then fails each read with ENOTCONN, and each load from a mapping with SIGBUS. The agent ends a job whose `read`, `pread`, `readv` or stdio gets that error.
A static program has no agent, and the agent sees no SIGBUS. So `program | cat >draft && mv draft result` commits what it has.

**Why it stays.** Nobody is left to tell the job's keeper. A third holder of the connection would make those reads wait, but it must be root's, and must know which jobs use the mount.

**Test.** Expected to fail: the static case of `test_nor_does_a_mount_whose_processes_are_both_killed`.
