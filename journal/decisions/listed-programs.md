# Lines for listed programs, and options for each process

**Result.** Options are chosen for each process, by an ordered list of rules, and lines go to listed programs.

**Partly replaced.** Names and texts no longer identify a program: [digests do](listed-digests.md). Who reads the entries, the advice, and how a source is searched still hold.

## The problem

With 0.3.0's defaults, kraken2 took 286 s in the large night, and 35 s with every option on. Lines give most of that, and
[no design of them](lines-off-by-default.md) is right for a program that reads its own code. So the default must know the program. A job is not one program:
kraken2 is a Perl script that starts `classify`, and a batch script starts dozens.

## How a program is known

| Option | Verdict |
|---|---|
| The command's name | It sees `sh` or `perl`, and anybody's `classify` would be changed. |
| A digest or build id | Exact, but each distribution, release and `make` has another. Most users would get nothing. |
| Symbols | Debian's binaries are stripped. |
| A search of the code for reads of itself | Any pointer may lead there. |
| **The executable's name, and two texts of its usage** | Chosen. Each text has stood unchanged in its repository since 2018 at the latest, by `git log -S`. |

Name and texts cannot tell a program from a fork that has kept both. So a listed build must also lack `/proc/self`, `dladdr`, `dlopen` and `mprotect`, the usual
ways to find or change one's code. A fork that reads through a function pointer still passes. That is the limit of the list, and the docs say so.

The source of kraken2 (8d0e7ad), bwa (d82444c) and minimap2 (9bbf994) was searched for those, and for `dlsym`, `dl_iterate_phdr`, `etext`, `__executable_start`, `PROT_EXEC`,
`backtrace`, return addresses, signal handlers and assembly. The one find is minimap2's `cpuid`, by which it chooses among functions. To add a program, do the same, and give
it a case in `test_listed_programs.py`. Debian 12 installs all three as plain executables. Where a wrapper chooses a build by instruction set, it runs one whose name has a suffix, so suffixes fit too.
Bioconda's builds were not tried.

The texts are read from the process's memory, not from its file. The daemon may have no right to open a file on a server with `root_squash`, or in a user's FUSE image. It
happens in the user's blocking pool, at the first miss, and only if the name fits. A job that fits its node pays nothing. Until the answer is there, an option that
depends on it is off, so a hung server costs that process its lines and nobody else anything.

## A preload read the jumps

A tester preloaded a library that sums the program's code into a listed program, set no option, and got another sum. The list had vouched for the executable, and anything in the process can read that.

| Test for foreign code | Verdict |
|---|---|
| `LD_PRELOAD` and `LD_AUDIT` in the environment | It misses `/etc/ld.so.preload`, which is the container's own, and `DT_AUDIT`. A preload may also unset the variable. |
| The agent compares the loader's list with `DT_NEEDED` | It allows any library that a build is linked with, which nobody has read. Auditors are in another list, and the node would have to be told. |
| Search the foreign library for ways to find the code | A return address is enough. |
| **Every file that is mapped as code is the executable, the agent, or has the name of a usual library** | Chosen. It does not matter how the code came. Paths do not count, so conda's and a container's copies pass. The node reads the mappings for each survey anyway. |

The test is part of each survey, and a new library ends lines until the next one, so a late `dlopen` counts too. The names are those of glibc, zlib and the compilers' runtimes, also as CentOS 7 spells them.
Debian's three programs need seven of them. Slurm adds no library to a task. An allocator such as jemalloc, or a site's accounting preload, costs the default lines: the advice says so, and an entry brings them back.
A foreign library under a usual name still passes, as a fork of the program does.

`test_a_preload_finds_the_code_as_it_was` failed before, and `test_an_entry_gives_lines_beside_a_preload` shows that its preload does see jumps.

## Who reads the entries

| Option | Verdict |
|---|---|
| The daemon reads the site's, and has the shipped list | A change needs a restart, and imports need the answer before the agent meets the node. A job whose options got lost would fall to the list, against its `--lines off`. |
| The agent matches | It would need a TOML parser, and every small process would pay. |
| **`pagelend run` gathers one ordered list of rules, and the daemon has no defaults** | Chosen. Precedence is the list's order. A job without rules, such as one of 0.3.0, has everything off. |

0.3.0 sent the options in a message of their own after the job had begun. A daemon that died between the two left the job with the record's zero, which meant
`--lines auto`. They now come with the start, and are in the job's record before that counts.

## Advice

For a program that nobody has set lines for, the node makes the survey that it would make before redirecting, and only decodes the instructions at which threads wait.
Advising on many misses alone would be cheaper, but would send users of `sort` to an option that cannot help them, and that has a risk. It does not search such a program
for raw calls, which would make all its code resident. So a user may be advised of lines, and then be told why they did not engage.

Imports are never advised. With them off the node does not hear of a long read, and they save no time.
