# The mount

**Result.** The mount speaks FUSE without libfuse, and a standby process answers the requests of one that is killed.

**Partly replaced** by [mount-contents](mount-contents.md), for files that change.

## No libfuse

The swap server already speaks the protocol, since it must not allocate, and the two share `FuseConnection`. A read-only file system answers about ten requests. What is hard lies outside a library:
surviving the server's death, and letting killed readers go.

## A killed server

`FUSE_NOTIFY_RESEND` needs Linux 6.9, and the mount is for 4.18. Closing a cloned descriptor fails its requests instead of repeating them. So each thread reads its request straight into memory
that a standby child shares, and the child answers whatever it finds there. A second answer is refused by the kernel and does no harm.

The kernel also remembers inode numbers and file handles. Sharing the table of descriptors, as the holder does, needs a raw `clone` from a process with threads. Instead, both are numbers of
records in the shared memory: a path with its version, and an opener's rights. The price is that a file which was replaced while open cannot be opened again, and gives EIO.

A reader whose request is in hand cannot be killed. `FUSE_INTERRUPT` comes only for its first signal, which may be a harmless one. So the standby looks four times a second for such threads with SIGKILL pending, and answers them.

## Changes

This section is of 0.4.0. [mount-contents.md](mount-contents.md) has what replaced it.

Each version of a file is an inode of its own, so no invalidation is ever sent. One would block on a page whose read is in hand. Direct I/O would need no cache at all, but refuses `MAP_SHARED` before Linux 6.6.
So pages are cached, and each `read` asks for the attributes, where a change gives EIO.

That round trip limits reads of 4 KiB to about 125 MB/s. Caching attributes for one tick would lift it, but a read just after a write could then succeed. It was not built.

## Speed

On a busy machine, warm, in reads of 1 MiB: 370 MB/s with the kernel's read-ahead of 128 KiB, 608 with 512 KiB and 865 with 1 MiB. A server cannot ask for more than 128 KiB, so the command sets it in sysfs.
Requests then come out of order, and an earlier one fetched again what a later one had taken: 14 to 24% more pages. Only the leading request reads ahead now, which leaves under 2%.

On quiet cores, with 2 MiB and requests of 256 KiB, that gives 76 to 86% of the link, where the aim was 85%. A job's reads get 95 to 98%. The mount copies each byte twice more, fills the page cache,
and waits for the attributes between reads; which of those binds was not profiled. Requests of 1 MiB (77acef22) gave 855 to 1,010 MB/s, 895 to 1,047 with 4 MiB of read-ahead, and 875 to 1,049 with 8 MiB.
That is no gain, and read-ahead is also what a mapping's first faults fetch, so they were taken out again.

## Linux 4.18

The mount's own calls were old from the start, but the daemon did not start without `epoll_pwait2` and pidfds. It now falls back to `ppoll`, and has no holder there, since no job of the agent's can run.
A shown seal counts only from root, because such a kernel does not say whether it is a mount point. The test refuses every later system call by seccomp. Flags and socket options are not refused, and no real 4.18 was booted.
