# Sharing a node and an allocation between jobs

**Result.** The node finds each job's allocation from its cgroup. Each job has a replacement policy of its own, and the job that is furthest beyond its share gives pages up.

## Problem

Three faults had one cause: the pager knew of no party between a process and the node.

- Four jobs in one cgroup each took its whole limit, and the kernel killed one.
- A job of a quarter of a node made 1,200 reads a second beside another user's that overflowed, and
  4,500,000 alone. The pager sees no hits, so the pages of a job that never faults look the oldest.
- A job under a cap evicted in address order, unless its pages were among the node's next victims.

## Who finds the allocation

| Option | Why not, or why |
|---|---|
| `pagelend run` divides the limit by the jobs that it sees | It cannot know who will start later, and an even division wastes what a shell script does not use. |
| `pagelend run` names its cgroup to the node | A user could name another's and squeeze it. Names kept for each user would miss two users in one container. |
| **The node reads `/proc/PID/cgroup` of whoever connects** | Chosen. It also sees limits above a container's namespace. |

A Slurm step without a cgroup has only its name and `RLIMIT_RSS`, which `run` passes on. That name counts
for its own user alone, and entitles nobody to a share of the node.

A fixed margin of 24 MiB was wrong both ways round: `snakemake` alone has more, and a sparse heap's page tables
can have any size. The node now reads the cgroup's `memory.stat` every 50 ms, and lowers the cap by whatever
cannot be reclaimed and is not charged. `memory.current` would not do, since it includes dentries that the kernel
would gladly drop.

## Whose pages go

| Option | Why not, or why |
|---|---|
| One policy, which passes over protected jobs' pages | Each pass costs a look at every protected page, and ruins their order. The old cap did this, gave up after 16 looks a victim, and fell back to address order. |
| **A policy for each job, and a choice of job above them** | Chosen. A cap needs no code of its own. |

The job that is furthest beyond its share gives. Beside the hog the small job now makes 3,640,000 reads a second, against
3,820,000 without pagelend (one run, on a busy machine). The price is that a job starts with a policy that has learnt nothing, and
that two overflowing jobs get equal parts although one might use more memory better.

## Tables

Their bound was for each user, so several users could exhaust a machine. All users together now get a third more than one
does, and what passes 0.5% of the node's memory is charged to it. Charging from the first byte would have taken
pages from every ordinary job for no gain in safety.

## A fork beside threads

Room for a child is made before the fork, and other threads can fault in more before the kernel copies. The
difference was charged by force. Stopping those threads' faults would deadlock, since one may hold a lock that `fork` needs.
So the fork itself waits at its gate, before the child has run, until the difference has been charged in the ordinary way.

## What went wrong

Each job's queues named processes by ids that the whole node shared and reused. A stale entry could so match another
job's page, one time in 256, and both jobs' counts of victims then drifted until the node stopped evicting. Six jobs that
forked all the time showed it within seconds. We first blamed the takeover of shared memory, which had a lesser fault of its
own, and found the cause only by printing the counts. A policy now knows only its own job's processes.
