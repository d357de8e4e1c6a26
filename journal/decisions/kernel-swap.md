# Kernel swap as the floor

**Result.** For what the agent cannot page, a locked server of its own is the swap device, and the daemon is only its cache. A job goes one way or the other, never both.

**Partly replaced.** The agent now enters [static programs](static-programs.md) too.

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

A checksum of every block in the server never differed. The mode was removed before the cause was known, so a job goes
one way only. But a site's own swap reaches the agent's pages in the same way.

## An agent job on a machine with swap

The first suspects were the kernel's moves of swap entries, which have had several faults, and the emulator. Both were
innocent. The even distance was the clue: the agent's buffer has a slot for each 8 KiB page, so the bytes were those of
an earlier eviction. There were three faults, all ours, and all appear on Linux 7.3 without emulation.

| Fault | How it was shown | Fix |
|---|---|---|
| A staged dirty page was touched, and counted as gone if `mincore` then missed it. The kernel could swap it out in between, before it had been copied. | A trace on 6.12: the touch succeeded, and pagemap then said swapped. `keep_swapping_all` on zram gave wrong bytes in 2 runs of 5. | Ask pagemap, and judge only the pages that were reclaimed. `read_into_present` asks pagemap too. |
| The kernel unmaps a page for swapping even while a pipe or a direct read holds it. `mbind` passes over it and `MADV_FREE` drops it, so it counted as gone. | `pipe_holds_swapped_pages` and `keep_swapping_held_pages` each failed in 10 runs of 10. | Map it again before the move. After `mbind`, a page that is unmapped but still has its frame goes back. |
| A page that is read on its way to zram counts as shared, so the move back was refused, and the job was ended. | `memory_model` under `memory.reclaim` on 6.12. | Write to it first, and try again. |

On zram the kernel itself parts a page from its holder if the page is written on its way out: a plain run of
`keep_swapping_held_pages` fails in 6 of 8 there, and in none on a swap file. So that scenario is not run on zram.

| How to check a page where there is swap | Result |
|---|---|
| Swap it in, and then use `MADV_FREE` as usual | The kernel can unmap it again in between, and the loss cannot be undone. It remains for containers that refuse `mbind`. |
| Lock the staged pages | `MADV_FREE` refuses locked memory. |
| Use `mbind` only once swapping has been seen | The first burst would still have the hole. |
| **Use `mbind` whenever the machine has swap** | Chosen, since that check keeps the page. |

At first clean pages kept the quick check, since their holders only read. But a pipe then missed a later write, which
it sees in a plain run. A clean page that is wholly in swap has no holder, and is dropped without being read.

A machine without swap pays one `sysinfo` call a batch. These are the seconds of alternating runs on two cores, by
`bench/run large-job JOB --memory 128M --threads 2 --steps 200000 --lenders 3 --no-cap`. Larger machines were not
timed, and there `mbind` waits for more processors.

| Job | No swap | Idle zram |
|---|---|---|
| `random-writes` | 5.6, 5.3, 5.5 | 5.4, 5.9, 6.5 |
| `dependent-reads` | 9.4, 9.5, 8.9 | 11.7, 9.5, 9.5 |
