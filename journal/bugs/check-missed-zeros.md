# 28,432 faults missed the zeros that ordinary jobs read

Found by the review of 0.2.0.

## How it showed

[Scouts' reads of the staging area](zeros-from-the-staging-area.md) gave zeros to 84 of 360 ordinary jobs on a busy machine. The check never saw one.

## Cause

The bug needed no fault, but a scout that strays, and an agent that is slow at that moment. We traced the scouts' reads with `perf`.

A job whose threads live long and collect results in a buffer has scouts that at times run on past that buffer's end. The kernel often
puts such a buffer directly below the agent's memory. In 14 s, 42 of one job's 435,000 scouted reads fell into that.

The check's threads lived for 500 accesses, kept their results on the stack, and in most rounds made a system call after each access, which ends a scout's run.
Its long runs were on machines that ran nothing else. And nothing but scouts ever read a job from outside.

## Fix

| Round | What it adds | On 0.2.0 |
|---|---|---|
| `ordinary` | Four such jobs without lines, which share four cores with their eight nodes | 1 of 71 jobs of 3 to 8 s read zeros. |
| `dumps` | A reader from outside, through `/proc/PID/mem` or by `process_vm_readv` | A job read zeros in the first short play. Jobs were ended with false messages, and readers hung. |

Other known bugs had needed something that no client did, so these came too.

| Round | What it adds | On 0.2.0 |
|---|---|---|
| `reshaped` | Children that are killed, heaps that `mremap` grows, and half pages without access | Zeros |
| `hidden-pool` | Those half pages before workers share their heap | Zeros |
| `emptied` | `O_RDONLY \| O_TRUNC` under a mapping | Old bytes, and ended jobs |
| `silent-witnesses` | Old disks, with only three other nodes, which are paused, killed or cut off | An old disk was served. |
| `neighbours` | Stopped jobs, and `touch` on the shared index | Its short play passed. |

## What failed

With `--lines auto`, none of 84 ordinary jobs read zeros, nor did any of 71 without lines that had all of a busy machine's cores. So `ordinary` is a weak
net for this bug, and `dumps` the one that holds.
