# Imports are off by default

**Result.** In 0.3.0 a job had to ask for imports, since testers kept finding wrong bytes in them.

**Replaced** by [images-and-imports-by-default](images-and-imports-by-default.md).

## Why

An import stands in for one `read` by many system calls. After
[the first bugs](../bugs/heap-depends-on-file.md) and [the second](../bugs/long-read-beside-threads.md) had been fixed, a fresh tester of imports found
[six more kinds](../bugs/long-read-is-many-calls.md), two of them wrong bytes with status 0. They have been fixed since, mostly by importing less. Imports can become the default again once a fresh search finds no other.

A job now has to ask, or have [an entry](listed-programs.md) for the program. The agent learns the names of such programs from the environment, since even offering a file to the node opens and closes descriptors beside the program's threads.
The node checks too, since only it looks at an entry's texts. `test_a_job_that_does_not_ask_imports_nothing` shows it.

## Cost

Each job that reads an index into its heap reads it from the file, and lends a copy of its own. With imports, [forty bwa jobs](heap-sharing.md) held 1.4 times their index
in shared pages. Lenders therefore fill sooner, and a file server is read once for each job. The cost in time was not measured apart from
[the other defaults](../measurements/earlier-figures/speed-before-0.6.0.md). Mapped indexes are shared as before.
