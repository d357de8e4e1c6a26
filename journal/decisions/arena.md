# The arena, and what its filter refuses

**Result.** Large mappings lie in a range of addresses that only the agent's hooks hand out, and a seccomp filter refuses raw calls that would map or move memory there. That is what makes [lanes](lanes.md) safe.

## Problem

[Several userfaultfds](deputy.md) for one process, and evicting by `mremap`, both fail if other memory can take a page's address before the node has heard that the page has gone.
The kernel gives a freed address to the next `mmap` at once, and a raw `MAP_FIXED` or `mremap` replaces memory without asking. A mapping that several descriptors watch is also several to the kernel, whose `mremap` refuses that.

## Where it lies

Children without an agent inherit the filter, so the range must be one that no program asks for by a raw call. In units of 2^40 bytes:

| User | Addresses | Known from |
|---|---|---|
| V8's random hints | below 0x40 | its source |
| Go's heap, also with a random base | below 0x40. Its experimental arenas lie above, and try the next hint after a failure. | its source |
| The kernel with `ulimit -s unlimited`; its legacy layout | down from 0x15; up from 0x2a to 0x3a | memory |
| MemorySanitizer | closes 0x40 to 0x50 in one call | its source |
| ThreadSanitizer; AddressSanitizer | closes all from below 0x40 to 0x55 in one call; has its heap at 0x50 or 0x60 | a test starts both |
| The agent's runners; its far memory | 0x28 to 0x2a; 0x4a | |
| Programs, and then the kernel's usual choice | from 0x55; down from 0x7f | |

So it is 0x41 to 0x49, and **a call that covers all of it passes**. The prototype's 0x20 would have hit V8 and both sanitizers' shadows. Java's ZGC maps through the C library, which always passes.

Nothing is reserved there. A reservation would count against `ulimit -v`, and every mapping would have to replace a part of it. Each is made with `MAP_FIXED_NOREPLACE` instead, so wrong books cost a retry and never a byte,
and a fork may copy them in the middle of a change. A mere hint would do but for huge pages: the kernel ignores one for a file unless 2 MB behind it are free too.

## Which addresses are used again

| Option | Verdict |
|---|---|
| Never, until the arena wraps | A loop of `malloc` and `free` of 64 MB wraps after 131,000 rounds, and then needs books after all. |
| A bitmap | Half a megabyte at 2 MB a bit, and neighbours would not merge into one of the kernel's mappings. |
| **A list of free ranges, highest fit first** | It behaves as the kernel does: mappings are adjacent, and one that `realloc` has moved has room above it. |

Only a hook's own unmap frees an address, since only its return shows that all events have been read. Under the filter, a hint at any other address is ignored: `malloc` keeps a stale one for its next heap.
The least size is `malloc`'s 128 KB and not some megabytes, since `realloc` grows such a block to any size and its pages cannot change descriptors.

## Moves

A hook moves by a multiple of 1 GB, which keeps the lanes of any 1, 2, 4 or 8 stripes of up to 128 MB. I first read the process's own period. But a stand-in's place is chosen before the call that may give the process its lanes.

That now holds only for stand-ins, and under an inherited filter. `malloc` starts each large block at the address that the last has left, so every block that `realloc` had moved lay in a gigabyte of its own.
6,000 of them took 48 MB of page tables instead of 6, in a process that fitted. The gaps filled the list of free ranges, so mapping and unmapping took 47 µs instead of 5. Those that it forgot counted as stripes, so after 4,500 blocks a paged process placed no more.
A process without the filter now moves by pages, or huge pages, and one with lanes by its own period. Lanes wait for a hook for half a second. If one stalls for longer just as they come, its move can end the job.

The old search for the kernel's mappings halved a range, which by count costs about nine more moves for each border, each with two events. It now cuts at the roundest address, and a stripe takes one.
On a VM at a load of 80, growing 4 GB in 2,048 mappings took 62, 82, 143 and 224 ms, against 1.2 to 2.3 ms for one mapping. One page in each was touched, and one userfaultfd watched them all.
The target is reserved first, which under `ulimit -v` would need room for both copies. Under the filter the kernel's ENOMEM is as good, since it says EEXIST first.

`MREMAP_FIXED` can name a target in other lanes. Letting the stripes stray was the first plan, but outside the arena a raw `mmap` can take a stray's place while its event is unread.
So the hook copies to a spare mapping with the target's lanes, and moves that. A copy would lose another thread's write under `MREMAP_DONTUNMAP`, so that is refused beside threads.

Growth beyond the stripes that a process may have at first gave ENOMEM, on which `realloc` copies. But a sparse vector that called `mremap` itself could then not pass 32 GB on a node of 128 MB, so the hook copies it out of the arena.
The copy at first read every page, which took 2.2 s for an untouched gigabyte on a busy VM. It now skips what neither the kernel nor the node has. The node's word alone would lose memory that it does not page.
My first version also trusted the kernel alone wherever no node could be asked, and so gave zeros to a child without an agent, whose pages were away. No release had that.

## The filter's price

A correct program may get memory from the C library and then replace, move or grow it by a `syscall` instruction of its own. The filter fails that call.

| Option | Verdict |
|---|---|
| Trap it, and do it in a handler | SIGSYS kills a thread that blocks signals, and any child without the agent. |
| Notify the node, and let it pass afterwards | A process can have one listener, which runners and container runtimes need. The node would not hear when the call has ended. |
| Refuse by the caller's address, to spare children | It misses libraries that are loaded later, and generated code. |
| Let hints pass | A hint takes a freed address just as a fixed one does. |
| **Refuse, but seldom** | Chosen. |

- A process gets the filter only when something is about to rely on it. One that fits its node never does.
- A program whose own file has a raw `mmap`, `madvise` or `mremap` does not use the arena, and so its calls pass even under an inherited filter. It keeps one descriptor.
- Memory that a raw call has mapped is outside the arena. So an allocator that makes all its calls itself notices nothing.
- The errors are those that callers expect: ENOMEM, on which `realloc` copies, and EEXIST, on which a prober tries elsewhere.

`mmap` has no spare argument for the agent's password, but the kernel ignores the upper half of the descriptor.

## What is left

- A library that mixes the two kinds of call on one large mapping gets ENOMEM in a process with the filter. We know of none.
- A child without the agent that draws hints from all 47 bits gets ENOMEM for one in 16.
- The kernel does choose the arena once about 50 TB above it are taken, and no filter sees that. The hazards are then back for raw unmaps that race with such a mapping.
- So they are if a program names an address in the arena, by `MAP_FIXED_NOREPLACE` or growth in place, while another thread's raw unmap of it has not returned. And a raw call that has begun passes a later filter.
- A copy would leave a device or a ring with the old pages, so it is refused while the kernel counts any of the process's memory as pinned. A driver that pins without counting is not seen.
- Runners [stay outside](../bugs/raw-mapping-over-a-runner.md). Their tripwire is needed for raw unmaps in any case, and most jobs that have runners would get the filter for nothing else.

## A move for each stripe

A stand-in was moved into place one stripe at a time, as memory is by `mremap`. The node settles an unmap only while no event is on its way, and such a series left it no such moment.
After 1,024 events it took the process for restless, read its events slowly and jammed its mapping lock. On a busy VM with a node of 16 GB, mapping 40 GB took over 20 s, and 126 GB over 240 s.

| Option | Result |
|---|---|
| Sleep for 0.2 ms after 32 moves | No cure: the node stayed restless. |
| **Wait while the node has its barrier closed,** which it does when it needs a calm | 20 GB at a fixed address took 1.1 s. Growing 8 GB of heap took 0.1 s. |
| **Map a stand-in in place** if the kernel has chosen the address, since no thread knows it yet | 40 GB took 0.6 s. |
