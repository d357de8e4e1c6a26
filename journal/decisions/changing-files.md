# Which files are paged, and who hears of a change

**Result.** A mapped file was paged under a read lease, on a list of file systems whose leases could be believed.

**Replaced** by [only-indexes-are-paged](only-indexes-are-paged.md). The job still opens the seal under `root_squash`, and files still take only a part of a user's descriptors.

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
| Truncation without a writer | fanotify's permission events; inotify | Both. inotify, with a look at the size after each disk read, is for what [the gate](../bugs/opens-that-pass-a-lease.md) misses. |

A descriptor that the job shows is the job's choice, so it counts as root's seal only if it has the
seal's name, is no mount point, and is not on an overlay, which anybody can mount without `nosuid`.

The keeper's lease [has since gone](unseen-changes.md).

The keeper cannot share the daemon's lease: whoever holds that descriptor can choose the signal that
it sends to the daemon. Its own has no owner, so it looks once a second.

## The moment after `O_RDONLY | O_TRUNC`

Until inotify's event has been heard, a job can read what the file held, where a plain run would die of SIGBUS. We looked
for a way to close that moment. Only the first was built, and the others are judged from the kernel's source.

| Option | Why not |
|---|---|
| fanotify's permission event on each open | At first: the event lacks the open's flags, and every open of the index on the machine waits for us. It has since become [the gate](../bugs/opens-that-pass-a-lease.md). |
| A write lease, which any open breaks | It is granted only while nobody else has the file open, and the job has. |
| A private mapping of the file itself, which truncation unmaps | userfaultfd reports missing pages only of anonymous and shared memory, so an evicted page would come from the page cache. |
| inotify's signal, sent to the job by the kernel | It would come in time, but only SIGKILL reaches all threads at once, and setting the file's mtime would send it too. |
| A delegation (`F_SETDELEG`, Linux 6.19) | The truncating open fails with EAGAIN, so a correct program outside the job breaks. Renaming or removing the file would also end its paging. |
| Denying writes, as for a running program | Every writer gets ETXTBSY instead of waiting. |

We then asked what the job can read in that moment, where there is no gate. The file has no bytes, and cannot get any: writing or growing it breaks the
lease, and waits until the mapping has gone back. A page that comes from the disk is refused if the file's size has changed. So
the job never reads a byte that a plain run would read differently. Only its SIGBUS is late, and POSIX leaves both that open and
that access unspecified. `test_leased_files.py` holds the moment open by stopping the daemon, and shows both halves.

## Descriptors

Files and processes drew on one allowance, so 1,500 mapped files left another job of the same user none
for its next process. A file can stay with the kernel and a process cannot, so files now stop at three
quarters of the allowance, and those under 8 MiB at half. Each takes two descriptors instead of four.
