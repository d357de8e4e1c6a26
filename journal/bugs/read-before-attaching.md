# A process that had been read from outside could not be attached

**How it showed.** A tester of the core ran `gcore` on a small process, which later grew. It exited with 125, and said that the kernel was too old. 0.2.0 does the same.

**Cause.** The agent asks the kernel to move a page within its empty staging area, and took only ENOENT as a sign that the kernel knows the request. The reader had left pages of zeros there.

**Fix.** The answers for pages that are there count too. Emptying the area first would leave a race. Eviction already passes over such pages.

**Test.** `test_a_process_can_be_read_before_it_is_attached`. It costs nothing.
