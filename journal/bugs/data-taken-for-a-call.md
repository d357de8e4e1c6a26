# Data in a static program's code was taken for a memory call

**Fixed** before any release paged [static programs](../decisions/static-programs.md). Found by reading, and then reproduced.

A site counted if the 96 bytes before it decoded as instructions. That keeps tables out, but not another program's code, as `.incbin` leaves it in `.text`. The agent wrote its jump there, and the program read or copied **wrong bytes, in silence**.

Now control must be able to flow to the instruction from the start of a function.

| Evidence | Verdict |
|---|---|
| The site lies within a function's bounds | Not enough: inline assembly jumps over data there. |
| **The flow within that function** | It decides for glibc and Go. Bounds come from `.eh_frame`, symbols and Go's table. It stops at the function's end, and at a call whose callee pops its return address. |
| **The tables of switches** | Without them, glibc's mutexes that inherit priority and its `posix_spawn` lost hooks. |
| **The flow through the whole program** | Only if a site is in no known function. musl has no tables for unwinding, so a stripped program needs it. |
| Pointers into the code | That is how data is named too. |
| **Constant pointers that are called** | Straight from the global offset table, or from a register within eight plain instructions. See below. |
| Code that calls a known function is code | It would serve the programs that are refused below. But a fragment's call that leads nowhere hits some function once in a few hundred times. Not built. |

| Program | Sites that are surely code | Others | ms of CPU, on a busy machine |
|---|---|---|---|
| C with glibc 2.17; 2.28; 2.36 | 108; 112; 73 | 2; 1; 1 | 0.6; 0.6; 0.3 |
| Go 1.19 and 1.26, stripped; with cgo | 11; 96 | 0; 1 | 0.05; 0.4 |
| `pagelend-static`, 17 MB of code | 112 | 7 | 1.2, and about 100 if all of it is followed |
| C with musl, stripped | 59 | 7 | 0.3 |
| musl's loader | 118 | 23 | 3.9 |
| C with musl, stripped and without tables for unwinding | 2 | 64 | 0.05 |

Those of the others that we looked at, in glibc and in `pagelend-static`, were mostly no loss. The old jump had gone into padding before the site, where no thread comes, so the call was raw already. In musl, code that only a pointer reaches is new among them, as the child of `posix_spawn`.

We first left every doubtful site raw. The last program then hung on a robust mutex, had its forks ended, and passed the limit. So a doubtful `mmap`, `clone` or `fork` now leaves the whole program unpaged, with the cause.

## What the first version left unpaged

A tester tried about 45 builds, of its own and from packages. None read a wrong byte, but these had been paged before and no longer were.

| Stripped program | Why no flow reached its `mmap`, `clone` or `fork` | Now |
|---|---|---|
| Rust with musl: all four that were tried (Biome, Turborepo, Pagefind, ReScript) | Rust calls the C library through the global offset table. | Its slots are read, with their relocations. |
| Any static PIE with musl | It starts by `lea` and `jmp *%rax`. | That is followed. |
| C with musl that forks in one case of a `switch` | Switches were followed only in functions that hold a site. | In all. Reading on into the next tables took 2.7 s for Biome's 64 MB of code, so it stops after 32 other targets outside the function: 0.5 s, against 0.4 without switches. |
| Go as a static PIE, by the C compiler's linker | Its table has no section of its own. | It is found by its first bytes. |

An older fault showed too. mold 1.10 puts zeros between functions, which read as a table, so 20 of glibc's 67 sites stayed raw and a `fork` **ended the job**. Zeros up to a multiple of 16 bytes now count as padding.

Still unpaged, once stripped: musl with `-mcmodel=large` or without tables for unwinding, and glibc whose `.eh_frame` has been removed.
In 150 files with damaged section tables or `.eh_frame`, each program gave its right output.

**What is left.** A program that reads the very instructions of its memory calls sees the jumps, as a dynamic one sees those in its C library. So does one whose file calls data a function.
In hand-written code with neither sizes nor tables for unwinding, the flow goes on behind a call that never returns. Data there is changed if it is valid code all the way to a memory call.

**Tests.** `test_data_that_looks_like_a_call_is_not_changed`, `test_one_whose_calls_may_all_be_data_is_named`, `test_a_stripped_one_with_musl_is_entered`, `test_so_is_a_stripped_pie_with_go` and `Sites.AreFoundBehindZerosBetweenFunctions`.
