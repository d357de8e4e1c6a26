# Debuggers miss evicted pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KW16, open.** `gcore` writes zeros for evicted pages. Debuggers and raw reads of `/proc/PID/mem` get EIO. The kernel waits for no userfaultfd there. Expected to fail: `test_a_script[reads_its_memory_file_by_a_raw_call]`.
