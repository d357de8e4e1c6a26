# A paged file took advice that only anonymous memory takes

**How it showed.** The check of the promises compared calls on a paged file with a plain run's. `MADV_FREE` and `MADV_WIPEONFORK` succeeded, where the kernel gives EINVAL. No byte was wrong.

**Cause.** A paged file is anonymous memory to the kernel.

**Fix.** The hook first has such a file given back, as that of `mprotect` does, and the kernel answers. Advice for the heap beside it costs no further call to the node.

**Test.** The scenario `file_refuses_advice_for_anonymous_memory`, which failed before.

**Cost.** That mapping stays with the kernel, outside the limit. A raw call still succeeds.
