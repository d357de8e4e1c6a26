# Lines go to listed digests

**Result.** Without `--lines`, code is changed only in a process whose executable and libraries have listed SHA-256 digests. `pagelend allow-lines` lists a build.
Debian's kraken2, bwa and minimap2 keep their lines. Any other build of them has none until it is listed, and its job is told the command.

## The problem

0.5.0 knew a program by [its name and two texts](listed-programs.md), and a library by its name. A changed build, or any preload that was called `libz-ng.so.2`, found jumps in its code with default options.
A site's entry, or `lines=auto` for a Slurm partition, changed the programs of users who had never been asked.

## Options

| Question | Chosen | Lost |
|---|---|---|
| The system's libraries | One that root owns below `/usr/lib` needs no digest if another file of the process has its `SONAME` in `DT_NEEDED`. | Digests for all: each update of glibc would end lines everywhere. Looking for `LD_PRELOAD`: it misses `/etc/ld.so.preload` and `DT_AUDIT`, and a preload can unset it. |
| What is hashed | The file behind the mapping, by `/proc/PID/map_files`, or by its path if device and inode agree. | The path alone: the file may have been replaced. The memory: `sha256sum` could not check it, and patches change it. The price is no lines where the node may not read the file. |
| When | In the blocking pool, at a survey, once for each file and process. Again once the window is open, since only from then on does a new library close it. | At the start: every process would pay. |
| Where digests stand | In `[[program]]` entries, which travel with the job already. | A file of its own: a second format, and a second file to copy to every node. |
| `texts`, `without` and `libraries` in old files | An error that names the line and the command. | Ignoring them: an entry would silently fit more programs. |
| Names in the shipped list | They stay, only to say who is told about listing at once. | `auto` for all: every Python job would be told that its signal handlers rule out lines. |

The first design trusted only what `DT_NEEDED` leads to. But glibc loads `libgcc_s.so.1` by itself at `pthread_exit`, which the threads of bwa and minimap2 call. So that one name counts as asked for.

## Adding a build to the shipped list

Search its source as [before](listed-programs.md#how-a-program-is-known), put its digest in `default_options.cc`, and give it a case in `test_listed_programs.py`. That test fails when Debian updates one of the three.
