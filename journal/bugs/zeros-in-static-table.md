# A library's table had zeros at `main`

Found by the review of 0.2.0.

**How it showed.** A program that names a library's initialised table of 100 MB read zeros in most of it, with status 0.

**Cause.** The loader copies such a table into the program's static data before the agent starts. The agent asked for that
range with the call for fresh memory. The node took the process over, adopted and evicted the pages, and then carried out the
call, which emptied the range in its tables.

**Fix.** The call says that the range has content, and the node adopts it as it adopts any other memory that is there already.
That also holds for a process that is paged before its static data is named. The agent's own data is never named.

**Test.** `test_a_table_that_the_loader_has_copied_keeps_its_values` in `test_hooks.py`. It reads wrong values on 0.2.0.

**Cost.** One search of the range's page tables at the start. The call has a new flag, which 0.2.0's agent never sets.

**Wrong guess.** The test first demanded an empty standard error. But the library's own copy of the table is a writable mapping of a
file, and the job rightly says that this is not paged.
