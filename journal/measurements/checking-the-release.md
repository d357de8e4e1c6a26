# Checking a release

## 0.6.0

**Result.** All 214 rounds ran on afc5f1cc. They found no wrong byte, no lost write and no job that was ended without its cause. They did show three open bugs: two of excess memory, and a hang under `strace`.
The tester wrote no product code. The machine had 32 cores and a load of 100 to 160, so nothing was timed.

Each round had seed 11 and 16 faults, against the default of 200. In all there were 3,517 faults, 2,074 finished jobs with 133 million checked reads, and 484,000 reads of volumes.

| Outcome | Rounds | Which |
|---|---|---|
| Every promise was kept, and the mechanism reached | 183 | |
| Every promise was kept, but 16 faults did not reach the mechanism | 12 | Eight reached it with 50 or 60 faults, and `refills` did in other runs. `storm-late` and `workers` did not, and `restarts-workers` was not tried again. The last two probably need idle cores. |
| [A file that is left to the kernel passed the limit](../bugs/kernels-mappings-pass-the-limit.md) | 16 | Those whose jobs cut, rewrite or touch a mapped file. In `storm-calls`, `/proc` once showed 1.9 MB more than the limit, beyond what the reports had. |
| [A small excess](../bugs/untraced-excesses.md) in `status` | 3 | `imports` had 8 KiB, `full-disks` 632 KiB and `watched-shards` 496 KiB. A repeat of `server` had 8 KiB. |
| [`strace -f -p` hung](../bugs/strace-deadlocks.md) | 1 | `watched-shards` again. Which of that bug's cases it was has not been traced. |

The search of a program's code changed afterwards. 43 of the rounds ran again with it, on b7825bac and with seed 13. Only `static-calls` broke a promise, by its file.

On 64c2aeec, a fresh clone passed `make demo`, `make package` and the seven tests of `make test-upgrade`. The unpacked package ran kraken2 in both modes, with the clone moved away and a lender killed, and gave the plain run's answer.
`run upgrade` passed on afc5f1cc, with the files of 0.5.0.

### What the margins showed

The short form ran 25 times. It failed only in the seconds in which the machine had no process ids left. So we looked at how near the passing runs had come to each bound.

| Near | Cause | Change |
|---|---|---|
| Volumes' nodes came within 133 KB of the bound on memory. | A page that came from disk had two frames. Read every millisecond, a node of 16 MiB was up to 56 pages over in the rounds, and 159 under `nbdcopy`. The check reads four times a second, and had missed it. | A load holds only a charge. No reading has been over since. |
| Some counts of evidence were 1 or 2. | A few faults meet a mechanism only most of the time. | The short form plays further rounds until it has the evidence. |
| A job's excess came within 0.3 MB of what its own file explains. | A report has its node's excess too. In `user-lines`, a job was blamed for its neighbour's file. | The check looks at the neighbours. |

One long round failed since a stranger's process had a name that was no UTF-8. Searches of `/proc` now allow that.

### New rounds, and lost checks

`sweeps` meets long streams and fills with changes of the mappings. `refills` writes and discards pages while they are rebuilt or lent anew. Neither found a wrong byte.
In one of eight runs of `restarts-sweeps`, one reading of `/proc` had 113% of the node's memory, with 57 MB in the daemon. That is untraced. Our guess is hosted pages that a new daemon inherits.

No round or check of 0.5.0 has gone while its promise stayed. Two mutants had, those of a take-over and of a changed file. `takeover` and `seal` replace them, and both were caught. The pins of 0.5.0 had a fixture but no test.

### Not checked

`run waits`, `loss`, `full-load`, `sleeper` and `demand` need a quiet or a spare machine. The other mutants were only seen to apply. No round ran on another kernel.

## The changes of 0.4.0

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

### What broke

- **A new message.** A child that gets no agent, and is forked after its siblings have ended, now inherits up to half of the job's memory.
  Standard error may then say that it "has no agent, and its memory is outside the node's memory limit". The job is right, and its report shows no excess.
- **As before, and as documented,** such a child ends the job if it forks, or touches more than an eighth of the job's memory.
- **As before,** the Python pool passed its limit by about 3 MB.

### Tests that at first showed nothing

- `syscall(SYS_fork)` is not a raw call, since the agent sees it. Only inline assembly gave a raw fork.
- An index that is in the machine's page cache is read without any stream. Both builds passed until the file was dropped from it.
