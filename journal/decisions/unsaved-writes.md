# Answered writes outlive their daemon

**Result.** A volume's write is copied to `run_dir` before it is answered, so that it outlives the daemon. That made unflushed writes two to eight times as slow, on a busy machine.

A write was answered while it was in the daemon's memory alone. After a crash, one client was told by an EIO. NBD has no identity of a client, so
[the wrong one could be told](../bugs/reader-uses-up-word-of-lost-writes.md), and reads gave old bytes meanwhile.

| Option | Verdict |
|---|---|
| Tell by process id | It fails for `nbd-client` and proxies. |
| Fail every connection's FLUSH until `accept-loss` | Sound, but each crash needs an operator. It is kept for writes that are really missing. |
| Save each write before its answer | 50 ms a write on a hard disk. It is kept for when there is no room. |
| Keep them in the holder | That leaves when there is no job. |
| A mapped ring in `run_dir` | The quickest, but a store into it makes the loop wait if that folder's disk is frozen, as a local cluster's can be. Not built. |
| Files in `run_dir`, written by a worker | Chosen. A full or frozen folder is an error or a wait of that write alone. |

The number of a commit is not known before it begins, so a file names the two commits before it. The next daemon makes its changes again only on one of those, and only once
the volume has been judged the newest, since a commit on an old copy would get the newest refused. No commit begins meanwhile, or a second crash would find half of them under a root that no file names.
The note that 0.4.0 reads is still written, so going back to it after a crash gives its EIO.

## Cost

MB/s of fio's unflushed writes for 2 s on a volume of 128 MiB, on one local node. Each release ran three times, alternately. The machine had a load of 100 on 32 cores, which slows the worker's round trips most.

| Node and disk | Load | 0.4.0 | Now |
|---|---|---|---|
| 64 MB, `hdd` | 1 MiB in order, depth 4 | 195-196 | 64-66 |
| | 8 KiB at random, depth 32 | 191-194 | 45-48 |
| | The same, depth 1 | 124-136 | 30-39 |
| 512 MB, `nvme` | 1 MiB in order, depth 4 | 476-537 | 156-195 |
| | 8 KiB at random, depth 32 | 281-327 | 62-138 |
| | The same, depth 1 | 198-254 | 25-52 |

These include the cost of [the reserve](volume-reserve.md), which was not measured alone. On a small node, the room of an eighth of its memory bounds what one commit can save.
