# What waits for a file system

**Result.** Threads, queues and turns are divided by user and by device, so one hung file server uses up no pool that others need.

**The problem.** Nothing that one file server does may use up a pool that others need. Threads were divided by user alone, and turns not at all. Every mount and most pins are root's.

## Pools

| Pool | Waits in | Bound | Test with one party hung |
|---|---|---|---|
| `BlockingPool`'s threads | `open`, `stat`, `close`, leases, seals' heads, pins' looks, `/proc` | 16 for each user and device, and 1,024 for a user | `test_hung_servers.py` |
| Its queue | | Each call counts as four of its user's descriptors, who has a quarter of all | `test_descriptor_limits.py` has the shares, with no hang |
| `FileDisk`'s threads and queue | `preadv`, `fadvise` | 32 threads for each device. Past 32 devices, the others share one queue. | `test_file_servers.py` |
| Frames of reads | | Those of the requests that a device has started. Unwanted ones behind them go within 1 s. | `DiskTest.WithdrawnReadsDoNotWaitBehindThoseThatHang` |
| `Checker`'s threads | Reading digests | 4 for each device | None |
| `Refill`'s turns and buffers | Loads | Up to 4 turns for each device. Buffers take a quarter of the node, but each device can get one. | `test_its_reader_stops_no_load_of_another_index` |
| Staged pages of readers | | Past a quarter of the node, each reader gets 4 pages at a time. So others go on, without read-ahead. | None |
| Claims at a home | Another node's load | 20 s, and 2 s for a reader | `test_one_nodes_hung_mount_holds_up_no_reader_on_another` |
| Readers' streams, and preloads' connections | | Their user's descriptors. A mount that gets no stream reads its source. | None |
| A mount's desks | All calls on its source | 4,096 for each mount, and one watching thread for each device | `test_mount.py` |

Users of one device share its reading threads, checkers and turns. So a server that hangs for one file can hold up its other files.

## The loop

These are its calls on users' files in the code of indexes, pins, reads and `FileDisk`. Leases and images were not gone through again.

| Call | Why it does not wait |
|---|---|
| `F_DUPFD_CLOEXEC`, `F_GETFL`, sending and receiving a descriptor | They do not enter the file system. |
| `close` | It is passed to `BlockingPool`. A pin's look closed on the loop if its file appeared between `stat` and `open`, and no longer does. |
| Joining an idle user's threads | A call's captures are destroyed before the loop hears of its end. That used to come after. |

## Options for the threads

| Option | Why not, or why |
|---|---|
| A lane for each device, chosen on the loop | `statx` may ask the server even with `AT_STATX_DONT_SYNC`, as on 9p. |
| A lane for each mount id, from `fdinfo` | Each container has other ids. A pin or a search of a job's code has no descriptor. |
| More threads whenever none starts a task | It covers every call, but one server could take thousands. |
| **That, and a queue for each device, chosen on the worker** | Chosen. Only calls on an unknown device count against the 1,024 alone, such as the looks of up to 512 pins after a restart. |

None of them was timed. A call with a descriptor costs one more `statx`.
