# Figures: backing store and volumes

These figures are of builds before release 0.2.0.

Nodes have 64 MB, a reply takes at least 150 µs, a link carries 1,250 MB/s, and a disk takes 8 ms a
request, four at once, up to 200 MB/s. That is 24,400 pages a second. [Speed](speed.md) has the row
for rewriting a heap.

## A volume of 256 MiB

`bench/run micro volume-loads volume-extremes --seconds 3`, on a quiet 8-core AMD EPYC virtual machine
with Linux 7.3 and eight lenders. Each figure is the median of three runs, with their range if it is
over 2%. Reads can beat the link, since up to a quarter of the volume is resident.

| Load | Depth 1 | Depth 32 | 4 connections | Zipf 0.9 |
|---|---|---|---|---|
| 1 MiB writes, MB/s | 196 | 184 | | |
| 1 MiB reads, MB/s | 1,460 | 1,510 | | |
| 4 KiB random reads a second | 6,700 (6,700–6,900) | 139,000 (132,000–145,000) | 128,000 (123,000–136,000) | 206,000 (193,000–207,000) |
| 4 KiB random writes a second | 6,400 (6,300–6,500) | 18,400 | 18,200 | 17,600 |
| 4 KiB writes in order, a second | 31,000 (31,000–35,000) | | | |
| 4 KiB, 70% reads, a second | | 61,400 (61,300–63,600) | | |

| Load | Result |
|---|---|
| `nbdcopy --flush` in, and `nbdcopy` out | 186 and 1,010 (920–1,060) MB/s |
| 4 KiB writes, each flushed | 31 a second on one connection, and 462 on 16 |
| With no lender: 1 MiB reads | 197 MB/s |
| With no lender: 4 KiB writes in order | 23,400 a second |
| 4 KiB random writes to an empty volume of 8 GiB | 7,900 a second, and 15,600 on a node of 1 GB |

## A volume of 4 GiB

One run each, on a 32-core machine of the same kind that was half busy.

| Step | Command | Result |
|---|---|---|
| Fill it | `fio --rw=write --bs=1M --iodepth=4 --size=4G --end_fsync=1` | 194 MB/s |
| Open it after a kill | `nbdinfo --size URI` | 1.4 s |
| Trim it all | `qemu-io -f raw -c 'discard 0 1G' ...` | 0.1 s, and the space returns in the background |
