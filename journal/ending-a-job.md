# A job ends as a whole

A program takes the death of the stage before it for the end of its input. So a job whose processes die one by one can [commit half a result](bug-ended-script-commits-half-a-result.md).

`StoppedProcesses` is the one way to end a job. It stops each thread, from the top of the tree, and waits for those that still run, since a fork that has begun will finish.
Then it kills from the bottom: when a process group loses its parent, the kernel continues its stopped members.
The relay is [not stopped](bug-relay-is-left-stopped.md), and [keeps the group from being orphaned](bug-orphaned-group-goes-on.md) by the exit of the job's caller.

| Who ends it | What it starts from |
|---|---|
| The keeper, the relay or `pagelend run` | Its children |
| The node or the holder | The keeper, which is noted as the owner of a socket that they all have. No message or record had to change. |
| The same, once the keeper has gone | The processes with the job's token. Those with an agent are killed only afterwards. |
| The swap service | The job's cgroup |

An agent that has lost its node leaves the keeper 3 s. The command no longer has a parent-death signal, which killed it alone. A pipe kills it once all three of its companions have gone, and [the node has stopped the rest](bug-command-dies-alone-with-its-companions.md).

**What lost.**
- A cgroup's freezer, since most jobs have no cgroup of their own.
- Leaving it all to the keeper, which may be stopped while a lease runs out.
- Letting the node stop all and kill only those with an agent. If one of them leads the group, the kernel continues the rest.
- Finding the keeper among a process's ancestors. A process can have one job's token below another's keeper.

**Cost.** The node's loop reads a few files in `/proc` for [up to 64 processes](bug-ending-a-job-stalls-the-node.md) of a job that it ends, and waits up to 2 ms for them to stop.

**Left.** A job that was started by 0.4.0 has no such note, and its keeper ends it in the old way.
