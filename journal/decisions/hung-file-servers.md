# Users' files, and servers that hang

**Result.** Calls on users' files run on threads of that user's own, so a hung server holds up nobody else. On a `nosuid` mount, root's seal counts for all only if the server is the site's.

**Extended** by [waits-for-file-systems](waits-for-file-systems.md). The leases that it mentions have gone.

## The problem

A job shows the daemon a descriptor, and the loop used to call `fstat`, `open`, `F_SETLEASE`, `pread`
(the seal's head) and `close` on it. Each can wait for ever on NFS or FUSE. `close` is the surprise: on
FUSE it sends a flush and cannot be interrupted once the server has read that, so the SIGURG timer
that breaks other waits does not help. Any user who may mount FUSE could stop a node.

## Options

| Option | Why, or why not |
|---|---|
| Refuse FUSE on the loop | `fstatfs` asks the server too, the descriptor must still be closed, and NFS is not covered. |
| The disk's worker threads | One user's hung calls would take them all. |
| Threads for each user (chosen) | A hang holds up that user alone. Each errand is charged to the user's descriptor budget, and past it the kernel drops descriptors for us, which sends no flush. |

None of these was timed: an offer happens once a mapping or a read of 1 MiB or more.

Moving the calls was not enough. Three more ways to the same stall turned up:

- Reads of a mapped file shared the disk's 32 slots and threads. With 64 threads faulting on a hung
  file, another job on a real node did not finish in 8 s. With a queue for each other device, that
  whole test takes 1 s.
- The seals' checker had four threads for all files. It now has four for each device.
- `posix_spawn` of a scout closed all descriptors in the child while the loop was suspended. The scout
  now closes them itself.

A lease that a worker thread takes signals that thread's id as if it were a process, so `F_SETOWN`
comes first. A writer can also appear between the lease and the loop's hearing of it, so the loop looks
once more.

What remains: a hung read keeps its frames, and its thread keeps the daemon from exiting.

## Whose word is a seal

"Owned by root" means nothing where a user supplies the file system. The kernel's mark for such
mounts is `nosuid`, but sites also mount their real file servers that way, and refusing all of those
would end sharing where it matters. So known file servers are believed, FUSE never is, and on any other
`nosuid` mount root's seal counts for one user. The seal's path could also reach a user's private mounts
through a link into `/proc/PID/root`, so no link is followed.

## What fuzzing taught

Random bytes stop at the first ticket or digest. So the `messages` target distorts copies of live
traffic, `volume` computes right checksums over wrong pointers, and `jobs` pages a real child process.
The price is speed: `messages` and `jobs` run 20 to 50 inputs a second under the sanitizers on the
shared machine, against 300 to 5,000 for the parsers of plain bytes.

The `status` target failed on its second input: one node's answer of an unexpected shape made `status`
and `monitor` fail for all. `scout` and `reports` found nothing in 350 s each.
