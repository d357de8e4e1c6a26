# The agent in static programs

**Result.** The same agent enters static programs by a short trace at `exec`, and puts jumps before their own memory calls. They are paged as quickly as dynamic ones, and a start costs 1 to 3 ms.

## Problem

STAR, DIAMOND and MMseqs2 are shipped static, and so is most of Go. No loader brings the agent into those, and musl's brings it after the C library has begun.
They were refused or sent to [kernel swap](kernel-swap.md), which an administrator must turn on, and a script's static child ran outside the limit.

## Getting in

| Option | Verdict |
|---|---|
| A launcher maps the program into itself | `/proc/self/exe` is wrong, and busybox and Go start themselves by it. |
| A launcher is executed first, and traces the second `exec` | The first `exec` has succeeded by then, so the caller never sees E2BIG or ETXTBSY. It needs a second file in containers. |
| The daemon traces | Root would put a user's library into whatever a user executes, and its death would leave a program half changed. |
| A grandchild traces, and maps the agent by system calls in the program | A prototype: 6.4 ms of CPU, two stops for each call, and 60 ms of waiting under load. A container's first process inherits the tracer. |
| **A child that shares the memory traces, writes a few instructions over the entry's page, and leaves** | One stop, and no copy of a paged process. The agent reaps it, and takes back its SIGCHLD. |

The same `.so` serves. It has an entry that maps its segments, relocates them, and stands in for five symbols of the C library. `MADV_DONTNEED` gives the page its content back, which is why writable code is refused.
My first version crashed because GCC had hoisted the load of a relocated constant above the relocation. Those are now two functions, called from assembly.

musl's loader at first preloaded a second agent, whose 3 MB of data had every process attached. The hook now fails that one mapping, which musl ignores.
Apptainer executes its command by a raw call. A program with musl's loader can start itself again. Nothing runs in a static one, so that needs `env` in front.

## Finding the sites

Debian's Zydis needs the C library, so a decoder of lengths was written: about 100 lines, which a test compares with Zydis on a million inputs.
A stripped program does not say where instructions start. So all 15 possible readings are followed from 320 bytes before the `syscall`, and a site counts only if they have been one for the last 96 bytes, without an unusual opcode, in a section of code.

| What the jump replaces | Verdict |
|---|---|
| Several short instructions | A switch's table may lead between them, and nothing shows that. Only Go's one function is patched so, by its exact bytes. |
| The `syscall`, by a short jump to padding | musl has no padding. And a thread that is cancelled must be at the original address, for the unwinder and for musl's handler. |
| **The last instruction of five bytes** | Any other way to the `syscall` stays a raw call, which the node follows already. |

| Program | `syscall` instructions | Diverted | Missed, and what those are |
|---|---|---|---|
| C++ with glibc 2.36 | 162 | 70 | 6: futexes of barriers, `getrandom`, `exit_group`, the first `brk`, the caller's own `setuid` |
| C with musl 1.2.3 | 87 | 51 | 22: futexes without priority inheritance, `exit`, I/O |
| Go 1.19 | 43 | 9 | 0 |
| Free Pascal 3.2 | 9 | 0 | All. It is paged as a program with raw calls. |

Against `objdump`, no diverted site was off an instruction in those, busybox, glibc 2.17 and 2.28, or OpenSSL, whose tables hold the bytes four times.

A site that has been found so must also be [surely code](../bugs/data-taken-for-a-call.md).

## Running a hook

Go's stacks have a few hundred bytes to spare, and a thread of musl unmaps its stack before it exits. So a hook borrows one of 32 stacks, and `exit` uses none of the program's.
Signals are blocked first: a collector's handler scans from its own stack pointer, and a `siglongjmp` would lose the stack for good. Only the registers, 232 bytes with the red zone, go on the program's.

A static program's mutexes pass no hook. Those that inherit priority do make a system call, which is hooked. Robust ones make none.

| At a thread's `exit` | Result |
|---|---|
| Hold the pages on its list | Nobody sees them being recovered, so 48 MB of dead owners' mutexes ended a job. |
| **Mark them and wake a waiter, as the kernel would** | Nothing is held. |

A process that is killed runs no hook. If a private robust mutex lies before a shared one on its list, and is evicted, the shared one's waiters hang. That is left.

## What a tester found

About 130 trials compared a job with a plain run: glibc, musl, lld, static Rust, Go 1.19 and 1.26 with and without cgo, and Debian's static bash, zsh, e2fsck and QEMU.
Then 14 programs overflowed a node of 48 MB about four times, with four lanes, while lenders and their daemon were killed. None read a wrong byte.

| Fault | Cause | Now |
|---|---|---|
| A parent stops its child's group during the `exec`, and waits for ever to see it stop | The tracer was stopped too, and so never passed the signal on. | The tracer leaves the group. If it is stopped just then it misses the group's SIGCONT, so its parent sends one every 20 ms until it traces. |
| A filter's SIGSYS kills a program that has a handler | The kernel does that if the signal is blocked, as all were in a hook. | It stays open. |
| `fexecve` with O_PATH runs unpaged | The descriptor cannot be read. | It is opened again through `/proc`. |
| A cancelled thread skips its destructors | [Its own entry](../bugs/cancelled-in-a-stub.md) | |
| A program that fits is paged from its first thread on, and a thread costs 340 µs against 50 | Each thread's id was pinned, although the top of a mapping with MAP_STACK is never paged. | The hooks remember where 512 of those end. Any other stack is pinned as before. |
| A driver might read old bytes from a [stretch](stretches.md) | `ioctl` had no hook. It was a known limit, and no driver here shows it. | Stretches have been deleted, and the hook with them. |

One false trail: musl seemed to get no shards. A program that never calls `free` is linked with a simpler `malloc`, which uses the break.

## Linux 6.1

On the emulated guest, with the older way of evicting and Yama at 1, static programs with glibc and musl and a busybox pipeline gave the right output at 1.5 to 3 times their node.
So did Go's shfmt. While the host had a load of 130, two of those ran out of their 200 s, so the test now has smaller heaps and 600 s.

## Go's heap

Go asks for `0xc000000000`, outside the arena, and so got one userfaultfd and no shards. It tries 128 hints a terabyte apart, so the hook refuses those below the arena, and the 66th lies in it.

## Figures

From a VM with 32 cores at a load of 80 to 130, so only CPU times and counts can be trusted. A start is `posix_spawn` and `wait` in a job, the median CPU of 100.

| Start | Plain | In a job, at first | With sites that end in `mov $number, %eax` left undecoded, and no `strchr` in the decoder |
|---|---|---|---|
| `/bin/true`, dynamic | 0.7 ms | 1.4 | 1.4 |
| busybox, 1.5 MB of code | 0.6 | 4.7 | 2.5 |
| An empty program with musl, static; dynamic | 0.2; 0.4 | 1.1; 6.1 | 0.9; 3.8 |
| Go's hello | 1.9 | 4.3 | 3.4 |
| `pagelend-static --version`, 17 MB of code | 10.7 | 21.6 | 17.2 |

| Four threads at two or three times a node of 128 MB, with scouts, alternately | Dynamic | Static |
|---|---|---|
| Random updates of a table, beside `realloc` | 5.4, 5.8, 6.0 s | 5.3, 5.9, 5.6 s |
| Independent probes (`ahead_job`) | 8.6, 7.9, 7.7 s | 7.8, 7.7, 6.9 s |

## The project's scenarios, linked statically

Of 553 system tests that run them, 62 failed at first, some of them twice, on an empty node and a full one. None read a wrong byte. The rest of those needed a `dlsym` that works in a static program, or were mended.

| Still failing | Why |
|---|---|
| 12 scenarios that write files in a folder which they have named as an index | They pass, and then `pagelend run` [checks every named file](../bugs/unread-index-fails-a-job.md), since reads are not hooked. |
| 8 tests under `strace` | The program cannot be traced twice. |
| 2 scenarios that use `/proc/self/mem` | Reads and writes are not hooked. |
| 1 scenario that fails in a plain run too, and 2 tests of UCX | They need a dynamic program's libraries. |
| A killed owner of robust mutexes | See above. |
| `MREMAP_DONTUNMAP` to other lanes | ENOMEM: nothing says that a static program has one thread. |
| Stacks of coroutines, with `MAP_STACK` | The top 64 KiB of each stays resident, as with glibc before 2.34. |
