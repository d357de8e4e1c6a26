# Checking the changes of 0.4.0

A tester who wrote none of them read the changes of behaviour after 28e55241, which is "before" below, and tried each suspicion on running nodes. The C programs check each word that they read
against a formula. Most have a table of 56 MB on a node of 32 MB. The machine's load was 35 to 120. Most cases ran once for each set of options, so a rare race could have passed.
In many of the runs, the daemon was killed and replaced up to five times, every one to two seconds.

| Change | Suspicion, and what was tried | Result |
|---|---|---|
| A later `fork` evicts less | Children inherit so much that the job runs out of room. Pools after `system`, 25 children in a row, 12 grandchildren that outlive their parents, chains of parents that exit, raw forks, children in a root without `/proc`, and Python's `multiprocessing`. | Right, or ended as before. One new message, below. |
| The runners' tripwire | A correct program trips it or hangs. `fork`, `exec`, `exit`, `mlockall` and a lowered `ulimit -n` beside four threads with runners. Java and Python too, all as an ordinary user. | Right. Each job had runners. |
| `close`, `close_range`, `dup2` and `dup3` through `syscall` | A socket takes a stream's number while three threads read an index. | The earlier build fails the socket's check in round 16. This release is right. |
| `cluster up` and `mount` start children by `fork` | They break without standard descriptors, or `cluster up` with SIGCHLD ignored and SIGTERM blocked. | Both work. |
| The RPM's programs | A replaced function of the C library fails only at work. Jobs with scouts, lines and restarts, the monitor's two pages, and a mount. They ran on Debian's C library. | Right. |
| A surviving end proves that an unmap has failed | Memory that comes back at one end after a successful raw unmap passes for a survivor. About 6,000 raw unmaps, each followed at once by a raw or hooked `mmap` or move, or by hooked growth. | Right. No unmap was made to fail, and each raw growth was refused. |
| Translations outlast a patch, and the tuning of scouts and lines | Pools, forks and `exec` with `--lines always` and three workers. | Right. |

The kernel's probes were only read, and run on a kernel that has every feature.

## What broke

- **A new message.** A child that gets no agent, and is forked after its siblings have ended, now inherits up to half of the job's memory.
  Standard error may then say that it "has no agent, and its memory is outside the node's memory limit". The job is right, and its report shows no excess.
- **As before, and as documented,** such a child ends the job if it forks, or touches more than an eighth of the job's memory.
- **As before,** the Python pool passed its limit by about 3 MB.

## Tests that at first showed nothing

- `syscall(SYS_fork)` is not a raw call, since the agent sees it. Only inline assembly gave a raw fork.
- An index that is in the machine's page cache is read without any stream. Both builds passed until the file was dropped from it.
