# Lines are off by default, but for listed programs

**Result.** No design that changes a program's code can hide that from a program which reads it. So lines are on by default only for [listed builds](listed-digests.md).

## The bug that stays

A redirected instruction is a jump in the program's code. A program that reads that code as data gets other bytes than in a plain run,
and exits with 0. One that copies a hot function and runs the copy jumps to nowhere. Release 0.2.0 told such users to choose `off`, but
a default must be right for a program that nobody has examined.

`test_a_program_that_reads_its_own_code_finds_it_unchanged` in `test_lines.py` shows it under `--lines always`, and is expected to fail.

## Options

| Option | Verdict |
|---|---|
| Make patched pages execute-only, and serve reads from a handler | It cannot be made right: see below. |
| Patch a copy of the code, and move the threads into it | Not built. Every call through a pointer leads back to the original, and return addresses in the copy would break exceptions. |
| Patch nothing, and have the node carry out the load of a thread that has faulted | Not built. Each load would stop its thread by `ptrace`, which [has bugs of its own](../bugs/holds-of-threads.md), and a line in the cache would cost as much as a fault. |
| Search the code for reads of itself | Not built. Any pointer may lead there. |
| Off unless the job asks | The default of 0.3.0. |
| **On only for [programs that are known not to](listed-programs.md)** | Chosen. `test_a_job_that_asks_for_nothing_finds_its_code_unchanged` shows it for another. |

## Execute-only pages were tried

A small program made a page execute-only and then read it, on a virtual machine without protection keys, and on Linux 6.12 under QEMU with them.

| The read is by | Without keys | With keys |
|---|---|---|
| A load | It gets the page's bytes. | The handler runs, and could give the original bytes. |
| A load, in a thread that blocks all signals, as many workers do | It gets the page's bytes. | The kernel kills the process. |
| `write` | It gets the page's bytes. | EFAULT |
| `/proc/self/mem` | It gets the page's bytes. | It gets the page's bytes. |

So whatever the processor runs, the program can read, and keys would only turn some of the wrong bytes into crashes. No design that changes the program's code can hide that.

## Cost

Unlisted programs that probe large tables are several times slower until their users say `--lines auto` or give them an entry. Their reports say so. With 0.2.0, a
night finished 308 jobs an hour with lines and 82 without.
