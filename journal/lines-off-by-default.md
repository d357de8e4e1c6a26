# Lines are off by default

## The bug that stays

A redirected instruction is a jump in the program's code. A program that reads that code as data gets other bytes than in a plain run,
and exits with 0. One that copies a hot function and runs the copy jumps to nowhere. Release 0.2.0 told such users to choose `off`, but
a default must be right for a program that nobody has examined.

`test_a_program_that_reads_its_own_code_finds_it_unchanged` in `test_lines.py` shows it under `--lines always`, and is expected to fail.

## Options

| Option | Verdict |
|---|---|
| Make patched pages execute-only, and serve reads from a handler | Not built. It needs protection keys and a handler for `SIGSEGV`, which the program would see. |
| Search the code for reads of itself | Not built. Any pointer may lead there. |
| **Off unless the job asks** | Chosen. `test_a_job_that_asks_for_nothing_finds_its_code_unchanged` shows it. |

## Cost

Programs that probe large tables are several times slower until their users say `--lines auto` or set `PAGELEND_LINES`. With 0.2.0, a
night finished 308 jobs an hour with lines and 82 without.
