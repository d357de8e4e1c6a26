# A hook took the descriptor that another thread was about to get

**Fixed.** [Reads take no descriptor](../decisions/reads-through-shared-memory.md), and the rest is done on a thread apart, in containers too. Where no such thread can be had, [the job is ended](no-thread-for-the-agents-files.md). All cases of `test_a_thread_gets_the_lowest_number_beside_first_reads` pass. What follows is the state of 0.5.0.

The tester of real programs found `malloc-takes-a-descriptor`.

**How it showed.** One thread redirected its output by `close(1)` and `open`, while another only called `malloc`. About 1% of the lines were lost, with status 0.

**Cause.** Hooks opened files of `/proc` and sockets in the program's table, at the lowest free number.

**Fix.** In a process with several threads, the node counts the memory, which takes no descriptor. The rarer work runs on a short-lived thread with a table of its own (`run_apart`):
paging a mapped file, `mlockall` and counting hidden memory. The agent's thread starts it, and it takes the one descriptor that it needs by `pidfd_getfd`.

| Option that lost | Why |
|---|---|
| The caller starts that thread | It was built, and the tester of this fix broke it. The kernel copies the first 64 descriptors into a new table, so for a moment another thread's `close` did not close: `flock` failed, and `epoll` reported closed files. We had taken that moment for harmless. |
| The agent's own thread does the work | It must not wait for a page, and the caller's stack is paged. |

The first fix also [hung](errand-end-goes-unheard.md), and [slowed jobs that fit](threads-ask-at-every-growth.md).

**Cost.** A round trip to the node in place of a read of `statm`, each time that such a process has mapped as much as its grant has to spare. So it waits there while its daemon is away.
A round trip and a thread's start for each large mapping of a file.

**Reads of an index** open its seal or a socket at times. No thread apart can do that for them: a descriptor enters a table only at its lowest free number, and they must work while the daemon is away.
So they take turns with the program's `open`, `creat`, `fopen`, `dup`, `dup2`, `F_DUPFD`, `pipe`, `socket`, `socketpair`, `mkstemp`, `posix_openpt`, and the calls that make an eventfd, epoll, timerfd, signalfd or inotify instance (`low_numbers.h`).
It costs those calls two atomic steps, and a wait while a read connects, which lasts 5 s if the daemon stands still.

**What is left.** Other calls that make a descriptor, such as `opendir` and `accept`, and raw ones, do not take turns with such a read. Each `accept` that waits would hold one up for 250 ms.
A note, a request that the kernel refuses for its size, and a new signal handler while lines are in use still take a low number for a moment.
So does the rarer work where no thread can be started, or the program has a seccomp filter, as in most containers.

**Test.** `test_a_thread_gets_the_lowest_descriptor_beside_anothers_hooks`, whose two cases fail on 0.4.0, and `test_a_thread_gets_the_lowest_number_beside_first_reads`, whose raw case is expected to fail.

## What a tester found after the fix

Six more calls took a low number for a moment, and a thread that counted on it got another. Each is a case of `test_a_thread_gets_the_lowest_number_beside_anothers`, which failed before.

| Call | Now |
|---|---|
| An `exec` that fails, whose hook reads the program's file | Done apart. |
| A limit on data, after which the hook lists the mappings | Done apart. |
| A mapping of a file under the program's own seccomp filter | Done apart, so the filter must allow a thread's start. It had to allow sockets and files already. |
| A note under such a filter | It is dropped if the program has had threads. |
| `chroot` and `unshare`, which open the passage into a container | A process with several threads [gets none](threads-get-no-passage.md). |

The thread apart also needed an attached process, and a thread with a small stack and no guard attaches none. Such a reader was ended. It is now attached first.
The agent still takes numbers inside the program's `open` and `dlopen`, which take one themselves, and while it ends the job.
