# The kernel's count shows a read that passed the hooks

**Result.** A process that can read an index compares `rchar` in `/proc/self/io` with the bytes that the agent has seen it read. It does so when it closes an index, exits or runs another program.
If they differ, it counts as [a raw reader](raw-reads-are-checked-whole.md) from then on: its open indexes are checked whole, and `pagelend run` [checks the named ones](run-checks-named-files.md). Tests: `test_counted_reads.py`.

**Problem.** A search of code [missed reads](../bugs/reads-pass-the-seal.md) by a library's instruction, by a preloaded `read`, by generated code, by an instruction with a variable number, and by a function that `dlsym` had found in the C library itself.
Twelve such programs read a damaged, sealed index with status 0.

Only the last option was built. The others were weighed by reading.

| Option | Finding |
|---|---|
| Suspect every `syscall` whose number is no constant, and all generated code | Compilers keep a futex's number in a register, and `0f 05` occurs inside other instructions. Ordinary programs would read each index whole. |
| The descriptor's position | `pread` does not move it. |
| A descriptor that gives raw reads an error, as with `O_PATH` | A correct program would fail, and might take that for the file's end. |
| A seccomp filter on reads | It outlasts `exec`, where addresses change, and no action both lets a call pass and leaves a trace without a listener. |
| fanotify's `FAN_ACCESS`, at the node | It names the file, but not the code. The agent reads cached files by the same descriptor. It needs root, and a restart loses events. |
| Check only the pages that the kernel has cached | They may have been dropped since, and direct reads leave none. |
| **The process's count of bytes** | Kept. It needs no privilege and knows no code. It does not name the file, so every other read must be explained. |

## What else the kernel counts

A read that is wrongly taken for unseen costs a pass over each open index, and lets `touch` end the job.

| Source | Answer |
|---|---|
| The agent's own reads | `sys` counts them, unless a child of `vfork` makes them. |
| The C library's looks at `/proc` and `/sys` | `__read_nocancel` is redirected. |
| The loader | It reads 832 bytes of each library. |
| A reaped child, whose count is added to its parent's | The wrappers first wait with `WNOWAIT`, and then look before and after the real call. For `system` and `pclose`, the C library's own `waitpid` is redirected. |
| An `exec` of a script without `#!` | The kernel has read up to 256 bytes of it. |
| Another thread between its read and its counting | The look is repeated for up to 0.2 s. Meanwhile each thread sleeps for 2 ms after it has counted a read. |
| A table without a free descriptor | A short thread with an empty table looks. Without that, `test_a_reader_with_no_free_descriptor_outlasts_touch` failed. |
| A limit of no descriptors at all | Nothing can look, so the process counts as a raw reader from before it sets that limit. It used to be ended as it exited. |

**Wrong guesses.** A wait at first demanded that the counts agree before it reaped. Then `echo $(date)` after a pipeline was taken for an unseen read in 30 runs of 60: bash reaps in a handler of SIGCHLD, which can run between a `read` and its counting.
Only the difference across the reaping counts now. And threads that reaped side by side spoiled each other's looks, until they took turns.

After that there was no false find in 220 runs of shell pipelines, Python with threads and children, bwa, minimap2, samtools, Perl and gcc under `--index`, on a busy machine. Nor was there in seven of a paged kraken2, or in one of Java on a sealed index.

A second tester tried 51 kinds of program, and 17 small C programs were taken for raw readers. Java, R, Perl, Ruby, Node, PHP, Python, awk and shells were not.
The worst was a thread that keeps reading, as one that decompresses input does: no look found the counts at rest, in one run of two with two such threads, and in four of four with eight. With the sleep there was no false find in 180 runs, of which 120 also reaped children.

## What is left

- The verdict comes after the read, so the program may have written its output. Only the status is sure.
- `rchar` leaves out mappings, `splice` and AIO. So those still depend on the search of code.
- No look is made if the process dies of a signal or makes a raw `exit_group`. An index that is not named, and that a raw call has closed, cannot be checked.
- One thread's raw reads are excused while another reaps a child, which takes some hundreds of microseconds.
- False finds: a library that is opened twice under different names, in vain or by `dlmopen`; `wordexp`; a raw `wait4`; a handler that exits or jumps away between a read and its counting; a process that may not read its own `/proc/self/io`, as after `setuid`; and before glibc 2.32, `system` and `pclose` beside other threads.
  Excusing any multiple of the loader's 832 bytes would also excuse raw reads of that size.

**Cost.** Each program looks at its inherited descriptors as it starts. A process with an index, or in a job with `--index`, has one atomic addition for each read, and reads the count at each close of an index and twice at each reaping.
Beside other threads that takes the agent's extra thread, and so waits for a daemon that is away. A reaping there also takes about 1 ms more, and can hold up each reading thread for 2 ms.
