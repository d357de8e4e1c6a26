# A driver that pins a buffer gets EFAULT in a paged process (open)

Found by a tester of the core. `setsockopt(XDP_UMEM_REG)` failed with EFAULT on a fresh buffer once the process was paged, and pagelend said nothing. No byte is wrong.

**Cause,** from the kernel's source and not traced. A driver that pins pages while it holds the process's mapping lock does not let the fault be retried, and userfaultfd then refuses to wait for a missing page.
The node never hears of it. GPU drivers may pin host buffers in the same way, which was not tried.

**No fix was built.** The agent would have to know each driver's calls and where their arguments name a buffer, and keep those pages resident around the call.

**The way round** is to `mlock` the buffer and write to it first, which works for up to an eighth of the job's memory.
`test_a_driver_pins_a_fresh_buffer` shows that, and its case without the lock is expected to fail.

**KE44, open.** A driver that pins a buffer, as AF_XDP does, gets EFAULT. GPU drivers are untried. The kernel cannot wait there. Raw PI futexes fail alike. Expected to fail: `test_a_driver_pins_a_fresh_buffer`.
