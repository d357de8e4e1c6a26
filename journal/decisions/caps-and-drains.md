# A cap on borrowing, and drains of many nodes

**Result.** `max_borrow` holds all of one user's jobs on a node together. `drain` takes a list, and its orders travel in the survey that `status` already makes.
A drain of listed nodes lasts through restarts, and one without a list does not.

## The problem

In a trial of 0.5.0 with the site's `borrow = "16M"`, a user passed `--borrow 100G` and held 168 MiB. `drain` acted only on its own node, and a restart ended it.
Nothing showed who borrows from whom. A job at its own `--borrow` raised a critical alert whose remedy was to look at the network.

## The cap

| Option | Verdict |
|---|---|
| Make `borrow` a maximum | It is documented as a default, so jobs that ask for more would slow down. |
| A maximum for each job | A user raises it by starting two jobs. |
| A maximum for each user and node | **Chosen.** It is one more `Allowance` around a job's and a Slurm job's, and costs nothing unless it is set. |
| A maximum for each user in the cluster | Nodes would have to agree on a count. An alert names a user who has over half of a short supply instead. |

It counts what `--borrow` counts, so shared indexes, volumes and kernel swap stay outside.

## Drains

- **The order is a field of the survey's request.** That is already authenticated, paced, repeated and answered with the node's status. A message of its own would have needed all that again.
- **Orders are numbered.** The wire drops a datagram that it has seen, but not one that was only held up. Such a "drain" could arrive after an "undo", and would last.
  So the command first reads how many orders a node has obeyed, and the node takes only the next number.
- **Only a drain of listed nodes lasts.** The manual of 0.5.0 says to run `pagelend drain` before a reboot, and that the restart ends it. If that form lasted, a rolling reboot would leave every node drained.
- **The mark is an empty file,** in the node's state folder if it has one, so that it outlasts a full or replaced store. A thread of its own writes it. A node that cannot is drained all the same, and the command says so.

## Who borrows from whom

Among 800 idle nodes, borrowers of 27 to 49 MiB had about 24 lenders each, and a larger one can have all. A status must fit one message of 16 KiB, so a node names its 8 largest lenders and counts the rest.

## The alert

The first plan was to silence it while a job's `bound_by` is `borrow`. But that is set only once a job loses a quarter of its time to a slow disk.
So the node counts the pages that it reads for a job which has seven eighths of its allowance, and the alert subtracts them.

| A job of 140 MiB on a node of 64, hard disk | Pages from disk | Counted as at the cap |
|---|---|---|
| `--borrow 0` | 1,409 | 1,409 |
| `--borrow 16M` | 2,920 | 2,920 |
| `--borrow 60M` | 16,104 | 16,104 |

The count includes pages that were read ahead. So beside a capped job, the alert may miss another job's trouble on the same node.

## At 800 nodes

These are rough: the local cluster shared 32 cores with a load of about 90, and had 12 jobs.

| Command | Time |
|---|---|
| `status`, before it listed the slowest jobs | 0.23, 0.30 and 0.43 s |
| `drain` of 64 nodes | 0.5 s |
| `drain --undo` of all | 0.9 s |

On made-up answers of 800 nodes, the list of the slowest jobs takes 11 ms of processor time with 4 slow jobs a node, and 62 ms with 30. Reading those answers takes 83 and 321 ms.

That run also used up the machine's process ids, which showed [a bug](../bugs/local-cluster-asks-the-name-server.md).
