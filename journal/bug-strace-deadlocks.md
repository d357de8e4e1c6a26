# `strace -f` and a paged job waited for each other

**How it showed.** The check of the promises found it: nine jobs of nine hung, with `strace` in a fault that only `kill -9` ended.

**Cause.** `strace` reads a call's buffer, and waits if that page is evicted. Meanwhile it lets no tracee go on, and the agent's thread is one. But the
page may be in the agent's hands, or need the room that only the agent can make.

**Fix.** In a program that is traced from its start, the agent's thread has `CLONE_UNTRACED`. That is left out if the program has a seccomp filter that its
tracer lacks: under `strace --seccomp-bpf`, a thread without a tracer would get ENOSYS.

**Test.** `test_a_job_goes_on_under_strace` hangs without the fix. It costs one read of `/proc/self/status` at each program's start.

**Still open.** `strace -f -p` attaches to every thread. From Linux 6.13 the agent's own filter also hides the tracer's, if `strace -f` is outside the job and the program
is not the job's first. `test_a_job_goes_on_when_strace_attaches_to_all_its_threads` is expected to fail.

| Not built | Why |
|---|---|
| Serve the tracer's fault beyond the limit | Its page can be in the staging area, halfway through a batch. |
| Fail that fault, by poisoning the page | The program's own threads would get SIGBUS. |
| Be the thread's tracer ourselves | A debugger could then not attach. |
