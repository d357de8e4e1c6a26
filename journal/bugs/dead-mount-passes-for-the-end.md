# A dead mount's error passes for the end of a file

**Narrowed.** A job whose mount is killed now ends with status 125. Its script can still commit a short result in the moment before that. Only `umount -f -l` can still leave status 0.

**How it showed.** Once both of a mount's processes are killed, the kernel fails each read with ENOTCONN, and each load from a mapping with SIGBUS. The agent ends a job whose `read`, `pread`, `readv` or stdio gets that error.
A static program has no agent, and the agent sees no SIGBUS. So `program | cat >draft && mv draft result` committed what it had, with status 0.

**Fix.** Both processes hold a pipe. Before the mount answers a job, it sends the reading end to that job's keeper. The keeper ends the job when the pipe ends, and looks once more before the job gets its status.
An exiting process lets go of the pipe before the connection, so that look cannot come too early. A mount that has been unmounted says so by the pipe's mode, which only root can set.

`umount -f` fails the job's reads before the mount's processes hear of it, so a quick job had status 0. With the pipe, the keeper now gets an epoll descriptor that watches the connection for errors. It is ready as soon as the kernel has cut that, and gives no access to it.
If it is ready when the command exits, the keeper waits for the mount's word, for up to 10 s. `test_even_if_it_exits_before_the_mount_hears_of_that` had status 0 without it. Each request to the mount costs the kernel one callback for each job that has used it, which was not measured.

| Option | Verdict |
|---|---|
| The keeper holds the connection, so that reads wait | It would close the rest, but its user could then answer for the mount. |
| The keeper holds a restricted `io_uring` in which the connection is registered | Not built. It might make reads wait until the job is stopped, and give no access. Such a ring kept a pipe open in a trial, and FUSE was not tried. Many sites turn `io_uring` off. |
| A third process holds it | What kills two kills three. |
| The keeper watches every mount | It would end jobs that never used it. |
| The keeper counts the job's open files | The last `close` after `umount -l` never reaches the mount, so a correct job would be ended. |

**What stays.**

- The keeper needs a few milliseconds to stop the job. A static or mapping program that fails meanwhile can let its script go on that long.
- `umount -f -l` cannot be told from `umount -l` followed by the last `close`. In both the mount has left the table, the connection ends with ENODEV, and the last file's release may never arrive.
  Only a reference that the keeper held could tell them apart, and that would make every orderly `umount` fail while a job that has used the mount runs. A program with the agent is ended at its failed read. A static one gets the error that root has asked for, as on any file system.
- A job that has finished with the mount is ended all the same.
- Before Linux 5.6 the mount cannot reach the keeper's socket.

**Tests.** `test_a_job_ends_with_both_of_its_mounts_processes`, and those after it. Expected to fail: `test_and_commits_nothing_if_its_keeper_is_late`, which still demands status 125.
