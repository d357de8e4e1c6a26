# Kernel swap as the floor

## Problem

The agent cannot enter static, Go or musl programs, cannot page shared memory or the main stack, and
needs Linux 6.8. The kernel can swap all of those, but a swap device in user space must outlive
the daemon and must make progress when the machine has no memory.

## Who holds the pages

| Option | Why not |
|---|---|
| The daemon serves the device | Its death loses every page, and it is neither locked nor small. |
| A relay in front of a volume, which replays after a restart | Swap stalls while the daemon is down, and a restart needs the memory that only swap can free. Each 4 KiB write first reads 8 KiB. |
| **A locked server owns a scratch file, and the daemon is its cache** | One more hop for a page: the median wait is 250 µs. |

Only the last was built. NBD and ublk are missing from some kernels, so the device is a loop device on FUSE.
Any two blocks that are written in a row share a page, so no write reads first.

Where root lacks `CAP_SYS_RESOURCE`, `PR_SET_IO_FLUSHER` is refused. A real-time task allocates from a
reserve, and with that alone a virtual machine of 8 GB twice ran out of memory without a stall or a wrong byte.

## Shares

Promising each job all free memory let four jobs that started together take 21 to 51 MB each of a 64 MB
node. Shares now add up to the node, and the same jobs peak at 16 to 18 MB.

## Speed

`bench/run swap`, four threads on a 64 MB node with eight lenders, on a virtual machine with two cores. Seconds. Single
runs, but for the ranges, which are of three. The peer is the kernel's swap to a remote ramdisk at the same delay.

| | bwa | minimap2 | kraken2 |
|---|---|---|---|
| The agent | 10.3 | 7.2 | 16.8 |
| The peer with 64 MB; with 56 MB | 14.7; 35.6 | 16.8; 21.3 | |
| Swap, with an eighth of the node for pages in transit | 29.6 | 29.0 | 102.8 |
| **With a sixteenth** | 17.8 to 18.9 | 23.1 to 24.3 | |

The hop was the wrong suspect: most of the gap was the memory that the job did not get. With an eighth, `vm.page-cluster`
of 5 or 8 gave bwa nothing and minimap2 about 25 s. The kernel's settings are left alone.

## What failed: both ways in one job

At first a job with the agent also got a cgroup, so that the kernel took its shared memory and static children
without anybody choosing. bbe1725 has it. It gave wrong bytes on Debian's 6.12.124 under QEMU.

The test fills two sources of 2 MiB, and copies them in turn by `process_vm_writev` into a third that it keeps paging out, while
`memory.reclaim` swaps the job. One 4 KiB page of a source then held another page of the sources, always an even number of pages away.

| Variant | Result |
|---|---|
| The agent evicts the swapped sources (`--memory 5M`) | Wrong in 4 runs of 5 |
| The same with the agent's buffer locked | Still wrong |
| The same on a quick, plain loop device | Right in 8 of 8 |
| No agent, on our device | Right in 180 rounds |
| Linux 7.3, not emulated, with nothing forcing the agent to evict the sources | Right in 1,600 rounds |

A checksum of every block in the server never differed. That leaves `UFFDIO_MOVE` of swapped pages on a slow
device, the emulator, or the agent's staging, and it is not known which. By reading, `release_by_reclaim` and
`read_into_present` also trust `mincore`, which takes a swapped page for a missing one. So a job now goes one way only.
