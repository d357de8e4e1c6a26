# Old kernels give wrong bytes

Open. [Evicting without moves](evicting-without-moves.md) can give a correct program a wrong byte, so it needs `page_on_old_kernel = true`.
Without that key, `run` and the node both refuse such a kernel, as 0.5.0 did.

| Case | Cause |
|---|---|
| Outside the guarded arena, a raw `munmap` and another thread's `mmap` at that address | `mremap` stages the new memory. The job is ended, but the thread can read a zero first. |
| A direct read during a `fork` | The staged page is shared, so it is copied, and the read goes to the old one. |
| A raw `mprotect` as a page goes back | The page returns with the earlier protection. |
| A read of `/proc/PID/mem` at the target of an `mremap` | The target is unwatched for a moment, and the kernel fills its holes with zeros. |
