# A core file has zeros for evicted pages (open)

**How it shows.** The review of 0.2.0 found that a debugger shows zeros as a crashed program's values, and that nothing says so.

**Cause.** The kernel waits for no userfaultfd while it dumps core, and leaves a hole for each missing page.

**What was done.** `pagelend run` now says that the file is incomplete, and so does a note of the report. It knows that from the command's status. For
any other process the node sees `CoreDumping` in `/proc`, where it looks every 100 ms, so it can miss a small child's dump.

| Way to get it right | What speaks against it |
|---|---|
| Bring the pages in first | They do not fit, and no thread of a dumping process runs. |
| Leave paged ranges out by `MADV_DONTDUMP` | gdb shows zeros for those too, and the resident pages are lost as well. |
| Write the pages into the file afterwards | The node would have to outlast the process with its tables, and write as its user. Most sites pipe cores to a program, so there is no file. |
| Allow no core file | The stacks, which are mostly resident, are what most people want of one. |

**Tests.** `test_a_core_file_is_said_to_be_incomplete`, and `test_a_core_file_has_the_evicted_pages`, which is expected to fail.

At first the message also came, now and then, where `ulimit -c 0` allowed no file: the kernel shows `CoreDumping` before it looks at the limit. A test of lines failed by that. The node now looks at the limit too.
