# A reader of the staging area turned heap pages to zeros

Found by the review of 0.2.0.

## How it showed

4 KB of a heap read as zeros, and the job exited with 0. It hit 84 of 360 ordinary jobs on a busy machine, and LuaJIT and bwa.
The readers were our own scouts, which read wherever their guesses point, and `gcore` or any other dump tool.

## Cause

The agent moves a victim to its staging area, asks the kernel to free it, and takes a page that is still there for one that
[something refers to](../decisions/pins.md). That page is moved back. But a reader could put zeros in the freed place in two ways.

- The area was not watched during the check, so that the advice would raise no event. A read then mapped the zero page.
- Once it was watched again, `process_vm_readv` raised a fault, which the node took for a mapping that had grown. It filled the place
  with zeros, and could adopt the whole area as heap.

## Fix

A victim can be freed only while a second userfaultfd of the agent's watches the area. That one has no events and nobody reads it.
It takes only faults from user mode, so a system call that reads an empty place fails. Before the area passes back to the node,
each victim that is left has been written to, so the kernel can no longer free it. The node fills the area only between batches,
and never adopts it.

| Option | Why not |
|---|---|
| Watch the area again just before `MADV_PAGEOUT` | Real reclaim can free a page as soon as it has had `MADV_FREE`. |
| Know the zero page by pagemap's exclusive bit | A process that has changed its user has no pagemap. |
| The second userfaultfd alone | By the kernel's source, `UFFDIO_COPY` fills memory that any userfaultfd watches, so a fault that the node has read earlier could still be served. |
| Never answer a fault there | The reader would wait until the next eviction, which may never come. |
| Answer with `UFFDIO_POISON` | A collector that scans all of its own mappings would get SIGBUS. |

Readers could do four lesser things, which went with it.

| A reader | Now |
|---|---|
| Pinned a victim that had to go back, which ended the job | The agent turns waiting readers away, and tries again for a minute. |
| Left a page in the first free place, so that a whole batch was refused | That place is passed over. |
| Read the doorbell anywhere but at its first byte, and the node's zeros then passed for the answer to a call | Any fault on that page is a ring. |
| Waited for ever at the fork gate, or at a doorbell that had never been rung | Both start with the zero page. |

## Tests

The scenarios `agent_is_read_through_proc` and `agent_is_read_by_system_call`. Before the fix the first read wrong bytes, and the second
hung.

## Cost

Two more changes of registration for each check, and one more descriptor in the agent's own table. A reader of the whole area
leaves up to 6 MB of zeros in it that are not charged, until an eviction meets them. A job that was started by 0.2.0 keeps its
agent, and so the first of the two ways in.
