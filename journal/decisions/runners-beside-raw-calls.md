# No runner beside code that might map over it

**Result.** A process gets a runner only while all its code has been searched and has no raw memory call, and only in its keeper's PID namespace. Go and JIT programs, and containers with their own PIDs, lose their scouts.

## The problem

Hooks end the runners before a mapping changes. A raw call passes them, and so could [get a runner's stores](../bugs/raw-mapping-over-a-runner.md) or [have its holes filled](../bugs/scout-fills-holes.md).
And a runner is an orphan, whose status [a static first process](../bugs/runners-are-noticed.md) took for its child's.

## What was built

| Part | How |
|---|---|
| Raw calls | The node searches the code's files before it passes a request for a runner on. The request names the count of libraries that was searched, and the agent refuses if that has risen. A new library ends all runners before it is started. |
| Generated code | Any memory that a hook makes executable ends runners for good. Searching it would prove nothing, since it can change. A new stack is excepted, as the first thread's always was: the C library makes each executable if the program has a nested function, and wtdbg2 had lost its scouts so. |
| Setting a span up | It was reserved, and then its parts were mapped with `MAP_FIXED`. Now each part and gap is mapped with `MAP_FIXED_NOREPLACE` from the runner's files, the tripwire is laid, and `/proc/self/maps` must show nothing else there. |
| Containers | The scout walks up the process's ancestors, and refuses if it leaves their PID namespace before it meets the keeper. |

## What it cost

The twelve tools of `bench/tools` ran for up to 10 s each on small inputs, with 0.5.0 and then with this. All but Java still get runners. Java's had fetched 110 pages beside 27,556 faults.

## What is left

The search misses a call that jumps to another's `syscall` instruction. Such a call ends the job if it maps over a span, but for the microseconds between lifting an ended runner's tripwire and unmapping its span. The program's new mapping is then lost, so it crashes, or meets a later runner there.

| Way to close that, by reading | Why it was not built |
|---|---|
| Never unmap or reuse a span | There are 256 seats, and bwa makes new threads for each batch. And `ulimit -v` and large reservations need the addresses back. |
| Give a kept span to the next scout | The last scout may still be writing its jump table, on which the verifier's proof rests. |
| Unmap with the tripwire on | A second task must read the event. In a stopped job only the agent's thread runs, so it would hang. |
| Let a process of its own unmap with the tripwire on, and kill it once its event shows | Nobody reads an event, so this would close it. But that process is the program's child, whose status a thread in `wait4` with `__WALL` would get. A start can be put off for such a thread, and an end cannot. |
| Move the span's parts aside by `mremap`, and check them there | It needs gigabytes of addresses and `/proc`, just when `ulimit -v` or `chroot` has taken them. |
| Move the runners beside [the arena](arena.md), above V8's addresses, and let its filter refuse raw mappings there | It would close this. But every job with a scout would get that filter and its price, and the tripwire would still be needed for raw unmaps. |
