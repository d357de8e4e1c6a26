# Debuggers miss evicted pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KW16, open.** `gcore` writes zeros for evicted pages. Debuggers and raw reads of `/proc/PID/mem` get EIO. The kernel waits for no userfaultfd there. Expected to fail: `test_a_script[reads_its_memory_file_by_a_raw_call]`.

**Why nothing on the job's side can fix it.** A program of its own tried both of a debugger's ways on a missing page, on Linux 7.3. A read of `/proc/PID/mem` and `PTRACE_PEEKDATA` each gave EIO, and the userfaultfd got no message.
So the node never learns which page is wanted. All pages would have to be present beforehand, and they do not fit. Only the reader can choose a way that waits, as `process_vm_readv` does, and it runs outside the job.
