# Reads pass the seal

**Open** for a mapping, `splice` or AIO by an instruction that no search finds: a generated one, one with a variable number, or a library's where `--index` is not used.
Open too where such code reads, and then closes an unnamed index or ends its process past the hooks. Expected to fail: `test_so_is_one_that_is_mapped_unseen`. The others have no test.

**Fixed** for all other reads by such instructions, and for a preloaded `read`: [the kernel's count shows them](../decisions/kernel-counts-unseen-reads.md). The job's status is then 125, but it may have written its output. Tests: `test_counted_reads.py`.

**Fixed** for reads by `syscall`, io_uring, AIO and an executable's own instructions: [the index is checked whole](../decisions/raw-reads-are-checked-whole.md). Tests: `test_raw_reads.py`.
For a program that opens it unseen, [`pagelend run` checks what the user has named](../decisions/run-checks-named-files.md). The rest is a [stated limit](../../docs/limits.md#indexes).

Found by reading the manual and journal of 0.4.0 against its promises.

**KW4, partly fixed.** In 0.4.0 many reads of a sealed index went to the file itself, unchecked. A [cached file](../decisions/one-version-for-each-opening.md) is now checked, and so are `sendfile`, `splice` and `copy_file_range`:
the kernel copies, and before the call returns the agent reads that range again, and ends the job unless it passes.

Making them reads and writes was not built, since each has its own rules on partial results, pipes and reflinks. A pipe or socket [gets an excerpt](sent-pages-change-after-their-check.md).

A process's table had room for 128 open indexes, and any more were read unchecked. It now gets room for one at each descriptor when it opens the 129th.
An index on a server was also read unchecked once its user had all the descriptors that the node allows. The node now gives that as its reason, and the process reads and checks the file itself.

**Cost.** That takes 14 MB of addresses, and each read searches the table. A copy of an index is read and hashed, even where a server or a reflink made it.

**What remains.** A disk that goes bad after the whole check. Wrong bytes of a copy have reached its target when the job is ended.

**Test.** `test_a_copy_of_an_index_is_checked`, `test_so_is_one_on_a_server` and `test_the_last_of_many_open_indexes_is_checked`.
