# Old kernels give wrong bytes

Open. [Evicting without moves](../decisions/evicting-without-moves.md) can give a correct program a wrong byte, so it needs `page_on_old_kernel = true`.
Without that key, `run` and the node both refuse such a kernel, as 0.5.0 did. It was on by default for an hour, in no release.

The programs are in `tests/jobs/remap_races.cc`. Each passes without pagelend. They ran on a crowded machine with Linux 7.3 and `PAGELEND_OLD_KERNEL=1`, except for the direct reads.

| Case | Cause | Without moves | With moves |
|---|---|---|---|
| A debugger reads `/proc/PID/mem` at the target of an `mremap` | The target is unwatched until the node answers. That read ignores `PROT_NONE`, and the kernel fills evicted pages with zeros. | **Zeros for good, in silence,** in 3 runs of 3 | Right in 3 of 3 |
| An `O_DIRECT` read into pages of its own, while another thread forks | Before 6.5 a read takes plain references. A staged page that the fork has shared is copied, and the read goes to the old one. | **Wrong bytes, in silence,** in 2 of 2 in the 6.1 guest, where one plain run was right. On 7.3 it is right. | Right in 3 of 3 |
| A raw `mprotect` as a held page goes back | The page returns with the protection that the agent had looked up before. | **A read-only page stays writable,** in 1 of 3 | Ended with the cause, in 3 of 3 |
| Outside the guarded arena, a raw `munmap` and another thread's `mmap` at that address | `mremap` stages the new memory, and the agent notices afterwards. | Ended in 5 of 6. The thread can read a zero first, which no run showed. | Right in 6 of 6 |
| A raw `mprotect` by a library makes an index writable as one of its pages is mapped | Before 6.4 the page is mapped first, and write-protected afterwards. | Not tried | It cannot happen. |

`open(2)` warns against a `fork` during a direct read. But a plain run loses nothing if nobody touches the buffer's pages meanwhile, and programs rely on that.

Two more end a correct program, without a wrong byte:

- A thread gets SIGSEGV if it reads an index while another maps the same bytes over it with `MAP_FIXED`. A thread that touches memory while another moves it races in a plain run too.
- A program that lowers `RLIMIT_AS` or `RLIMIT_DATA` for a moment can be ended with "see ulimit -d". That happened to 3 jobs of 11 in the promise check's rounds `calls` and `raw-calls`.

## What would close them

None of these is built.

| Case | Way | Cost |
|---|---|---|
| The debugger | Keep `UFFD_FEATURE_EVENT_REMAP`, so that moved memory keeps its watch. That also ends the need to hide it, and to refuse raw moves. | Each run of victims waits for the node's loop. |
| The direct read | Stage nothing while a fork is under way, and leave a page that is shared | A raw fork passes no hook. |
| Raw `mprotect` | Refuse a program whose code has one, or have a filter report it | Such programs need kernel swap. |
| Raw `munmap` | Evict only from the guarded arena | The break and static data stay resident. |

## What held

The daemon was killed and replaced every few tenths of a second under scenarios that keep putting pages back or moving them: 84 times under `pinned_writes`,
91 under `library_discards_while_held_pages_are_put_back`, 65 under `fork_while_held_pages_are_put_back` and 20 under `growing_by_realloc`. No byte was wrong.
The forks met [another bug](many-children-end-a-job-at-a-restart.md), which has nothing to do with old kernels. No test stops a daemon at a chosen step of a put-back.
