# A job ends as a whole

**Result.** All of a job's processes are stopped before any is killed, and nothing kills one process alone. So no stage of a script takes another's death for the end of its input.

A program takes the death of the stage before it for the end of its input. So a job whose processes die one by one can [commit half a result](../bugs/ended-script-commits-half-a-result.md).

`StoppedProcesses` is the one way to end a job. It stops each thread, from the top of the tree, and waits for those that still run, since a fork that has begun will finish.
Then it kills from the bottom: when a process group loses its parent, the kernel continues its stopped members.
The relay is [not stopped](../bugs/relay-is-left-stopped.md), and [keeps the group from being orphaned](../bugs/orphaned-group-goes-on.md) by the exit of the job's caller.

| Who ends it | What it starts from |
|---|---|
| The keeper, the relay or `pagelend run` | Its children |
| The node or the holder | The keeper, which is noted as the owner of a socket that they all have. No message or record had to change. |
| The same, once the keeper has gone | The processes with the job's mark or token. Those with an agent are killed only afterwards. |
| The swap service | The job's cgroup |

**Nothing kills one process.** Up to 0.5.0 three things did, as a last resort: a socket whose closing had the kernel kill an evicting process, a pipe that killed the command once its three companions had gone,
and the agent itself, 3 s after it had lost its node. Each let a script commit half a result, and all three are deleted. The holder now ends a job whose keeper goes while there is no daemon.
If it has been killed too, the job waits at its next page until somebody kills it.

**The mark.** The pipe was there for a command that had overwritten the token in its environment. So each job's processes now inherit a number as their soft `RLIMIT_LOCKS`, which Linux ignores.
It outlasts `exec`, `env -i` and a new title, and `/proc/PID/limits` waits for no page. A program sees it in `ulimit -x`. One that resets it and its environment too is still not found.

**What lost.**
- SIGSTOP from that pipe and socket. The relay's death can orphan the command's group, and the kernel then sends SIGHUP to a group with a stopped member, which kills a part of the job after all.
- The keeper holding those sockets. It may lack the descriptors, or be killed.
- A cgroup's freezer, since most jobs have no cgroup of their own.
- Leaving it all to the keeper, which may be stopped while a lease runs out.
- Letting the node stop all and kill only those with an agent. If one of them leads the group, the kernel continues the rest.
- Finding the keeper among a process's ancestors. A process can have one job's token below another's keeper.

**Cost.** The node's loop reads a few files in `/proc` for [up to 64 processes](../bugs/ending-a-job-stalls-the-node.md) of a job that it ends, and waits up to 2 ms for them to stop.
