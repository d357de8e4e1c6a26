# Who ends a process that has no agent

**Result.** A *keeper* process stands between `pagelend run` and the command. It inherits every descendant, and ends them all if the daemon is lost.

**Partly replaced** by [ending-a-job](ending-a-job.md): the socket that killed a single process has gone.

## Problem

When the last descriptor of a userfaultfd closes, the kernel fills missing pages with zeros. The agent's thread
holds its own process's and kills it first. A child of a raw `fork` has no such thread, nor has a `CLONE_VM` child
whose parent has gone, and the fork event names no pid. We had written down one way to zeros: the job is ended
after `pagelend run` has exited. The tests found a second: SIGKILL of `pagelend run` alone was enough, since the daemon
then closed what it could not kill.

## Options

Those without a figure were judged from the kernel's source, and not built.

| Option | Result |
|---|---|
| Fork a keeper only when the command leaves something | Free for most jobs. But orphans cannot be handed to it, so it would not know whom to kill, and nobody is left if `pagelend run` dies with the daemon. |
| Kill the thread that a fault names | The id is that of the thread's own PID namespace, and raw clones often make one. |
| SIGBUS by `UFFDIO_POISON` | Needs Linux 6.6, and somebody alive to answer the fault. Poisoning ahead needs page tables for every evicted page. |
| `UFFD_FEATURE_SIGBUS` | It is fixed when the userfaultfd is set up, and goes when that closes. |
| The child holds its own, in an inherited socket | Programs close descriptors that they do not know. |
| The same in a mapped io_uring's table of files | It would survive everybody's death, as a hang. But sites turn io_uring off. |
| **A keeper between `pagelend run` and the command** (commit b617047) | Chosen. As a subreaper it has every descendant, and knows when the last has gone. |

The keeper is cloned with `CLONE_FILES`, so `pagelend run` holds each userfaultfd too without a message. It has a session
of its own. In another process group of the same session, it would have kept the job's group from ever being orphaned.
Its name is one that `pkill pagelend` misses.

| Killed | Who ends the job |
|---|---|
| The daemon, `pagelend run`, or both | The keeper |
| The keeper, with or without the daemon | `pagelend run`, the next subreaper |
| The keeper, with `pagelend run` or after its exit | The daemon holds each userfaultfd until its memory is dead, and searches `/proc` for the job's token. |
| All three | Nobody, but the child [waits for its page](raw-races.md) and reads no zeros. |

A job now ends with the keeper's connection, so the daemon no longer waits 10 s for a process that may be starting a program.

## Found in review

| Fault | Change |
|---|---|
| `timeout -s KILL` kills the command and `pagelend run` together. The keeper often saw the command's exit first and took it for an ordinary one, so a process in another group lived on in 18 of 40 runs. | The command has ended normally only once `pagelend run` has answered the news. |
| `time` showed no CPU time in 40 of 40 runs of a script that ended with `2> >(tee)`. | The keeper waits 0.1 s for what is left before it stays. A command that leaves a daemon returns that much later. |
| With the daemon stopped, the keeper awaited the report and held the streams after `pagelend run` had gone. | It stops waiting. |

## Cost

`pagelend run -- true`, 300 times each and alternately, with the machine otherwise idle. Medians, with ranges:

| | ms |
|---|---|
| Before (42dba82) | 6.5 (5.4 to 8.9) |
| With the keeper | 7.2 (5.9 to 9.6) |
| The same, starting the command by `vfork` (never committed) | 7.3 (5.8 to 9.6) |

An earlier series gave 7.3 and 8.3 ms for the first two. The command's CPU time reaches `time` only through parents that
wait, so it is lost when the keeper stays.

## An agent that cannot see its node die

The agent's thread kills its process when its link closes. With the daemon, the keeper and `pagelend run`
killed together, a threaded job hung instead: the thread sat in `madvise`, waiting for the daemon to read an
event. That way of evicting has gone, and we guessed that the hang had gone with it, since eight kills at
random moments all passed. But the thread can also wait for the layout lock while its holder waits in `munmap`.
A test that stops the daemon until it sees the thread wait hung in 6 runs of 6, and with the lifeline in none of 6.

| Option | Result |
|---|---|
| Time limits on the waits | The kernel's wait for an event ends only with SIGKILL. Not built. |
| A second thread that only watches | One more thread and stack in every process. Not built. |
| SIGKILL by `O_ASYNC` on the link | Every message would raise it too. Not built. |
| **The same on a socket that carries nothing, armed during a batch** | Chosen. It costs the daemon a descriptor a process, and a batch three short calls. |

Between batches it is not armed, so that the agent can still say why, and kill its children first.
