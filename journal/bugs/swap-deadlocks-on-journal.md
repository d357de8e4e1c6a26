# Kernel swap deadlocked the backing store's file system

Found by the review of 0.2.0.

## How it showed

Two jobs swapped under a hard limit, and made folders on the ext4 that had `store_dir`. Within a minute the jobs, the swap server and
the journal all waited for each other, unkillably, and so did every other writer to that file system.

## Cause

The kernel swaps to a block device from inside file systems. A job that held a journal handle waited for one of the loop device's
requests. The server took no more until its writes were done, and those needed the journal, since its file grew and had holes punched.

## Fix

| Option | Why not, or why |
|---|---|
| A file that never changes shape | Every write still sets its time, which needs the journal. It would also have to be filled with zeros first. |
| A file system of its own | Its journal's thread can enter reclaim, and then waits for the same requests. |
| Refuse writes whenever the disk stalls | Reads wait for the file's lock behind a stuck write, cannot be refused, and take up the requests too. |
| A raw partition | Safe, but every site would need one. |
| **The file system sets blocks aside, and the server uses the block device** | Chosen. The kernel's own swap files work so. |

Only the last was built, and the others were judged by reading.

`RawStore` makes unnamed files with `fallocate`, and finds their blocks with FIEMAP. A wrong map would destroy other files. So it writes
a random block at the start of each extent through the file, finds it on the device, makes the file immutable, and asks for the map again.

`Area` reserves ahead of need, on a thread of its own. If the reserve runs out and the file system gives none for a second, the server
refuses the writes that it cannot hold, and goes on with reads. The kernel keeps those pages, so whoever holds the journal gets on.

Two lesser ways into a file system were closed by reading, and have no test. Connecting to the daemon's socket sets its time of access,
so that is done on a thread. The server's code is read in and locked before swap goes on.

## Tests

`tests/kernel/test_swap_store.py` freezes the file system under a job, both within the reserve and beyond it. It also swaps into the
holes of another file on ext4 and XFS, and checks that file and the file system afterwards. `SwapArea` has the unit tests.

## Cost

- `swap on` refuses a store on anything but ext4 or XFS with blocks of 4 KiB: tmpfs, btrfs, ZFS and an overlay, and one on a loop device or NBD.
  It also refuses a kernel that forbids writes to mounted devices, and a container without the device.
- Disk space comes back only when swap goes off. Up to 64 MiB or an eighth is reserved and unused.
- A local cluster's simulated disk no longer has the page cache under the swap server.

## What went wrong

The first run under the old load did not deadlock, but swap had gone off. We took the cause to be a full disk, without seeing the message:
a device of 4 GiB stood on a disk of 400 MiB. The default size now fits the free space, and the same load ran for its 240 s.

The test that freezes the file system waited for 2,000 writes of a job that made one pass, and failed by chance. In six runs one pass wrote 1,533 to 2,535 pages. The job now makes three.
