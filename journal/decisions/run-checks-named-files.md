# `pagelend run` checks the named files of a job that reads unseen

**Result.** After a job in which some process could open a file past the hooks, `pagelend run` compares each file of `--index` with its status at the start, and with its seal. Tests: `test_unseen_reads.py`.

**Problem.** [The agent's whole check](raw-reads-are-checked-whole.md) needs a descriptor that it has seen. A Go or static program, a library with its own `syscall` instruction, the loader and a process behind a seccomp filter give it none.
Each read a damaged or rewritten index with status 0.

The options that lost were weighed by reading, and not built.

| Option | Finding |
|---|---|
| The agent checks each named file when such a process starts | Each such process would read them all. A static one has no agent, and Go exits past the hooks, so a later write would not show. |
| The node checks | It does not know a job under kernel swap, nor the paths, and a server may refuse it. |
| Check after every job | Each job on a mapped index would read all of it from disk, and none could open a new version. |
| inotify, to check only the files that were opened | Each job would take one of its user's 128 instances, which the node's watches need. |
| Check the site's folders too | They may hold terabytes, and any job may run a static helper. |
| `pagelend run` checks, if an agent has told the node of such a process | Kept. It has the user's rights and view. A job without the agent, or without the node's report, counts as told. |

An agent tells before the process can read, and the node keeps that in the job's record, so it outlasts a restart. Libraries are searched only in jobs with `--index`, since that reads all their code.

**Cost.** Each job with `--index` asks for the status of up to 10,000 files before it starts. One with such a process then reads all the sealed ones, also those that it never opened.
It [fails if any has a new status](../bugs/unread-index-fails-a-job.md). The verdict comes after the job's output.

**Beside it.**

- At a fixed address, the kernel's mapping of an index was there for other threads until the agent had replaced it. A process with threads now checks that part first.
- An index on a descriptor over 65,535 was a plain file. It now ends the job.
- A mount checked a small file against its seal, but did not wait out the tick of its ctime, within which a write shows no new time. It now waits at any size.
