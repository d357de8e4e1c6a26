# Which files are paged, and who hears of a change

## The problem

A paged mapping is a copy, so it is right only while the file stays as it was. The first release took
a read lease wherever one was granted. That was wrong in both directions:

- By their source, Lustre and BeeGFS before Linux 7.0 grant a lease that sees one machine. NFSv4's
  rests on a delegation, which a partition takes away in silence. On overlayfs it misses a writer
  that has only a mapping.
- NFSv3 and Ceph grant none, and under `root_squash` the daemon cannot even open the file. There an
  index could be neither sealed nor paged, and that is where sites keep indexes.

Two holes were left on local disks too. `O_RDONLY | O_TRUNC` breaks no lease, and a first read after
it gave zeros twice, which passed the check. And the kernel lets a writer in after 45 s, whatever a
stalled daemon does.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Where is a lease believed? | A list of bad file systems; a list of good ones | The good ones. An unknown file system then costs paging, not bytes. |
| Overlayfs | Search `/proc` for writers, with a variable for containers; treat it as a file server | As a file server. The search raced with forks and could not see out of a container, and it was 115 lines. |
| Who opens the seal under `root_squash`? | The daemon, with the user's ids; the job | The job, which also works with Kerberos and in a container. The daemon still tries first, since old seals of private files are root's alone. |
| Who ends the job if the daemon stalls? | A heartbeat; a kernel timer that sends SIGKILL; a second lease that the keeper looks at | The second lease. The other two also kill jobs whose files nobody writes, after any long pause. |
| Truncation without a writer | fanotify's permission events; inotify | inotify, with a look at the size after each disk read. |

A descriptor that the job shows is the job's choice, so it counts as root's seal only if it has the
seal's name, is no mount point, and is not on an overlay, which anybody can mount without `nosuid`.

The keeper cannot share the daemon's lease: whoever holds that descriptor can choose the signal that
it sends to the daemon. Its own has no owner, so it looks once a second.

fanotify is the only way to make the truncation wait, but its event does not carry the open's flags,
and every open of the index on the machine would then wait for the daemon, for ever if that stalls. So a
moment remains in which a job reads what the file held just before. POSIX leaves that open undefined.

## Descriptors

Files and processes drew on one allowance, so 1,500 mapped files left another job of the same user none
for its next process. A file can stay with the kernel and a process cannot, so files now stop at three
quarters of the allowance, and those under 8 MiB at half. Each takes two descriptors instead of four.
