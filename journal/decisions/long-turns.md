# Keeping the loop's turns short

**Result.** The loop walks page tables in slices of 2,048 pages, so a large job's fork or exit no longer holds up its neighbours for tens of milliseconds.

## The problem

One thread serves every job on a node, and the node's guests. Whatever it does in one go, all of them
wait for. The design review had left three ways for an ordinary user to make that long, and
`bench/run scale neighbour` showed more: beside a job of 8 GiB, a small one waited 20 to 83 ms at
each fork, exit, unmap, discard and stop. At 64 GB that is half a second, and the node would look dead.

## Walks over a page table

| Option | Why, or why not |
|---|---|
| Walk on another thread | Each page touches the ledger, the replacement queues and the scratch, which are the loop's alone. Not built. |
| Run the loop from inside the walk | Any event could then destroy what is being walked. Not built. |
| Share chunks between parent and child until one changes | It helps fork alone, and every change of a page would have to ask first. Not built. |
| **Slices, in the process's queue of changes** (e3d20a0) | Chosen. A change could already wait there for the agent, with faults held behind it. |

A slice is 2,048 pages, and slices get 200 µs of each turn. The first runs at once, so a small call
takes no extra turn. The figures are in [scale.md](../measurements/earlier-figures/scale.md#beside-a-large-job).
One run at 24 GiB, on the shared machine, gave 1 to 9 ms, and 16 during first touches.

What slices needed:

- **No orders meanwhile.** The table still has pages that the kernel has unmapped, and evicting one
  could take other memory.
- **A child is not served until it is whole,** and a parent that exits stays until it has been copied.
- **An ended process's table is emptied later.** A victim that is chosen from it goes at once.
- **Parking can be half done,** so each page says whether it is in the queues.
- **Work that a walk leaves to others.** A parked or ended process leaves millions of stale queue
  entries, so the search for a victim stops after 16,384 until the next turn. A fork's room is charged in
  slices, since each page may drop a guest. `MADV_WILLNEED` would have started a million fetches at once.

`/proc/PID/maps`, `smaps` and `pagemap` are now read by errands. Their answers are then old, so a
range that is discarded meanwhile is cut out of what is adopted. Closing a dying process's userfaultfd
can leave the closer to free all its memory, so errands do that too.

A wrong guess: the first benchmark gave the old `munmap` 0.9 ms. It timed the small job's fault and not
the discard after it, in which the stall had landed.

## Descriptors that are slow to close

The kernel drops a passed descriptor on the thread that reads past it, or that closes the socket in
which it waits. A timer signal cut a lingering socket short after 100 ms, each time.

| Option | Why, or why not |
|---|---|
| A quicker signal | It does not interrupt the freeing of a large file. |
| `SO_PASSRIGHTS` | Only since Linux 6.16, and the job socket needs descriptors. |
| Receive them all, and close them by errands | That `close` waits for FUSE, and 253 a message fill the table. |
| **Peek first, and close every client's socket on another thread** (a9d2444) | Chosen. A message with too many stays unread, and ends its connection. |

The closers interrupt themselves every 200 µs, so lingering costs a client more than it costs them. With 64 sockets
waiting, accepting pauses. An urgent byte can carry descriptors past a peek, hence `SO_OOBINLINE`.

The test sends 100 such messages. Three of its seven cases at first passed on the old code, because
`cluster resume` waits for the node's answer, and had sat out the stall.

## Tables for each user

Past the limit, ending the job that happens to grow would punish a small job for a large one. Equal shares would
end a job that was within its rights when the user starts another. So the user's largest job is ended.
Mappings now count too: 8,192 processes could each have held 262,144 of them.

## What is left

- The loop's `ioctl`s on a userfaultfd take the process's memory locks, which an `mprotect` of
  gigabytes holds for long. The agent now [slices such calls](../bugs/daemon-waits-for-mapping-lock.md).
- A job that makes its userfaultfd block at the right instant costs 100 ms, and is ended.
- On a full node, others may need victims from a process that is being copied. The fork leaves them a
  128th of its size, and beyond that they wait. The benchmark's node is not full.
- A `read` of 2 GB from a sealed file makes its 262,144 entries in one turn.
