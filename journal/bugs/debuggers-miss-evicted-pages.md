# Debuggers miss evicted pages

**This is a [stated limit](../../docs/limits.md), and no open bug.** [stated-limits](../decisions/stated-limits.md) has the verdict. See `test_a_debugger_gets_a_pages_bytes_or_eio_and_the_job_is_not_harmed`.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW16.** `gcore` writes zeros for evicted pages. Debuggers and raw reads of `/proc/PID/mem` get EIO. The kernel waits for no userfaultfd there.

**Why nothing on the job's side can fix it.** A program of its own tried both of a debugger's ways on a missing page, on Linux 7.3. A read of `/proc/PID/mem` and `PTRACE_PEEKDATA` each gave EIO, and the userfaultfd got no message.
So the node never learns which page is wanted. All pages would have to be present beforehand, and they do not fit. Only the reader can choose a way that waits, as `process_vm_readv` does, and it runs outside the job.
