# A volume's reserve is allotted in its own file

**Result.** Each written volume holds 2 to 6 MiB of the disk by `fallocate`, so that it can flush and trim on a full one.

A log must write before it can free. Its reserve was a reading of the disk's free space, which [its own cleaner](../bugs/waiting-strict-volume-fills-the-disk.md) or
[any other file](../bugs/cleaner-takes-the-last-megabytes.md) could use up.

A trial stopped the cleaner while 12 segments awaited a commit. That mended a disk with 20 MiB free, but not one with 3, nor one that others fill.

Now `Reserve` has each segment allotted by `fallocate` before it is used. One function, `Log::least_reserve`, says what each kind of change must leave:

| Who | Leaves |
|---|---|
| A commit | Nothing |
| An erasure of 64 pages or more | The next commit's nodes, and the slots of what is under way |
| A smaller one | 64 slots more |
| A write, and the cleaner | Also what cleaning one segment takes |

So ENOSPC comes before the answer. A free segment may have holes, so it is allotted again too, which is also how the next daemon finds the reserve.
`FALLOC_FL_KEEP_SIZE` was rejected, since segments beyond the file's end would not be found again.

The readings of free space stay, for the jobs' share. What has been allotted ahead for writes counts as free for them. Without that, a disk of 160 MiB took only 90 MiB of data.

It costs 2 to 6 MiB of disk for each volume that has been written, and one `fallocate` for each MiB.
