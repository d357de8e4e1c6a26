# `syscall(SYS_clone3)` was not seen as a fork

Found by the review of 0.2.0.

**How it showed.** Its child was ended when it read its parent's heap. With lines, it saw stores that the parent made after the fork.

**Cause.** The hook for `syscall` knew `fork`, and `clone` without a stack. For a `clone` with a stack it was worse: the child went on
in the hook's own code, on a stack that had none of its frames.

**Fix.** The C library's `clone`, and `syscall` with `fork`, `clone` or `clone3`, all pass through `before_clone`. The call is made by a
function that does nothing but return afterwards, as the C library's `syscall` does. The request of `clone3` is read only once the
kernel has shown that it can be, since programs probe for the call with bad addresses.

**Tests.** The scenarios `forks_by_clone3` and `forks_onto_a_stack_by_syscall`. Both fail on 0.2.0.

**Cost.** Such a fork now makes room first, like any other. A child with a stack of its own is attached at its first memory call, as the child of a raw fork is.
