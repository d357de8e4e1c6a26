# A job's reads of an index keep their descriptor

**Result.** A job's `read` of an index gets its bytes from the node, and the program keeps its own descriptor of the file. Whatever the agent misses is an ordinary read.

**Partly replaced.** The sockets that are described here have given way to [shared memory](reads-through-shared-memory.md).

## The problem

Fifty nodes that `read` one sealed index read it 50 times from its server. Only mappings were cached, and imports served one thread on a local disk.

## Options

| Option | For | Against |
|---|---|---|
| Swap the descriptor for one of a FUSE file system in `open`, as first planned | It covers every call, and heirs without the agent. | `fstat` shows another `st_dev`, which programs compare with `stat`'s. Locks, leases, `/proc/self/fd` and `mmap` would each need a hook. Every node needs root, `/dev/fuse` and two more processes. The mount turned out slower too: 121 to 136 MB/s against 607 to 702 for reads of 4 KiB. |
| Keep the descriptor, and read a hidden FUSE twin | The program notices little. | All of FUSE's costs, for a copy that a socket makes too. |
| Talk to the node on a thread with its own table of descriptors | It takes no number from the program. | Its exit flushes every file that it has copied, such as the job's output on NFS. |
| **Keep the descriptor, and `recv` into the program's buffer** | Whatever the agent misses is an ordinary read, so a miss costs only sharing. The kernel makes the copy, so EFAULT and paging work as ever. | `sendfile`, raw calls and static heirs read the file itself. |

Only the last was built for jobs. `pagelend mount` is a second client of the same server.

The [bugs of imports](../bugs/long-read-is-many-calls.md) were the checklist. The socket is made in `open` and moved to a high number, so a read takes none, unless more threads
read at once than before, or the daemon is new. Bytes come by a handle, so a `close` meanwhile changes nothing. Handlers wait. The position is taken first by one `lseek`.

## What the page cache has

A local file that the machine has whole in its page cache is read from there. Through the node, a cold index would be read from a disk that nobody needed to touch: at the test conditions'
200 MB/s that is 5 s for each gigabyte, on the disk that the heap is being written to. Sixteen reads of one byte with `RWF_NOWAIT` decide it. `cachestat` and `mincore` are
refused to users who cannot write the file. Trying `RWF_NOWAIT` for each read starts the kernel's read-ahead, which would read the file a second time.

In a local cluster the page cache is the whole machine's, so a benchmark's freshly copied index is read as before, although it would not fit its node. Nothing gets into the cluster's memory that way.

## Speed

On a busy machine, 512 MiB, one thread:

| Step | Cold, MB/s | Passes over the disk | Warm, MB/s |
|---|---|---|---|
| First version: staged pages in frames, 16 MiB ahead | 102 | 1.5 | 440 |
| Staged pages on the heap, 8 MiB ahead | 164 | 1.0 | 870 to 1,170 |

The two were changed together. The arena gave each frame back to the kernel, which was 16% of the main thread's time, and the faults to get it back came on top. Fetches that are 16 MiB ahead wait
for 80 ms at a hard disk, so many gave up waiting for their load, and were read twice. More read-ahead was the wrong guess. It is now 6 MiB.

## Wrong answers found on the way

| How it showed | Fix |
|---|---|
| A process wrote through a mapping on FUSE, which moves no time, and then read old bytes. An older test found it. | Opening the file for writing makes the process's reads ordinary. |
| After a write whose mtime was put back, a reader got old bytes and then new ones. EIO for every new ctime would have failed readers of a file that was only renamed. | Once the ctime has moved, the node and the file must agree. |
| A write lease was refused, since the node had the file open. | `F_SETLEASE` first makes the node close it. |

## A hung server stopped other files

The test of a hung server found that a second job could not read a local index. On a simulated disk, all devices shared four threads, and one reader's read-ahead took them all. A real node had
threads for each device already. Now both have, and the simulated queue and delay are as before.
