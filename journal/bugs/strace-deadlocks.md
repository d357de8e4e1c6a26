# `strace -f` and a paged job waited for each other

**How it showed.** The check of the promises found it: nine jobs of nine hung, with `strace` in a fault that only `kill -9` ended.

**Cause.** `strace` reads a call's buffer, and waits if that page is evicted. Meanwhile it lets no tracee go on, and the agent's thread is one. But the
page may be in the agent's hands, or need the room that only the agent can make.

**Fix.** In a program that is traced from its start, the agent's thread has `CLONE_UNTRACED`. That is left out if the program has a seccomp filter that its
tracer lacks: under `strace --seccomp-bpf`, a thread without a tracer would get ENOSYS.

**Test.** `test_a_job_goes_on_under_strace` hangs without the fix. It costs one read of `/proc/self/status` at each program's start.

**From outside the job.** From Linux 6.13 a program inherits the filter of an earlier one's agent, which a tracer outside the job lacks. So `strace -f pagelend run -- SCRIPT` still hung.
That filter no longer counts if the tracer's environment names no job. `test_a_script_goes_on_under_strace_from_outside_its_job` shows it.

**`strace -f -p`** attaches to every thread. In five hangs of five it had stopped the agent's inside its turn to move pages, in which the node reads no faults.
Before each batch that thread now reads its status in `/proc`, which is the cost. If it has a tracer, its count of waits shows whether it is stopped at each call, and if so a new thread with `CLONE_UNTRACED` carries the batch out.
`test_a_job_goes_on_when_strace_attaches_to_all_its_threads` hung before. A tester of these fixes found two faults in them.

| How it showed | Fix |
|---|---|
| `break strlen` in gdb killed the program with SIGTRAP, since the thread that nobody traced met the breakpoint. The wrong guess was that a debugger never stops at each call: `catch syscall` does. | The agent is linked without symbols, so no name leads there. Hiding nothing from gdb was tried first, and then gdb in a job on a small node did not finish in 80 s. |
| The first check used `getrusage`, which an inherited seccomp filter forbade. | It uses only calls that the agent makes anyway. |

**The job outran its agent.** The test of an idle job once timed out in 40 runs on crowded cores. The wrong guess was that it had met the job's last batch, and 593 more attachments did not repeat it.
A search for chance failures then saw 4 hangs in 168 runs, with two to three tasks to a core. The traced thread needs some 25 steps of `strace` to get from one batch to the next, and may wait for a core at each.
The node had parked the process after 20 ms of that, the program had used up the eighth that a parked process may add, and `strace` waited for one page more.
Now each step of the agent's earns such a process 16 pages, within the node's room. A debugger that leaves the thread stopped gets none.
`test_a_tracer_that_steps_the_agent_need_not_wait_for_its_batch_to_get_a_page` fails without that. The first test then passed 240 times. With the thread at idle priority beside a busy loop, it had hung 8 times of 8, and now none of 16. It costs a timer ten times a second for each process whose agent is silent.

**The node stopped the untraced thread.** A search for chance failures saw `test_the_replacement_of_a_mapping_beside_threads_in_hooks` hang in 1 run of 12. That thread reports its batch before it ends, and a hold that began at once
took it for one of the program's. The agent's thread waited for it, and so never got the hold's order. A hold now passes over a thread that shares the agent's descriptors, which no thread of the program does. That takes one `kcmp`
for each thread, and where `kcmp` is refused the hang remains. `test_no_hold_stops_the_thread_that_works_for_a_traced_agent` failed before.

**Still open.** A batch that is under way when `strace` attaches stays traced. With a program that did nothing but fault and write, that hung in 0 attachments of 50 with one thread, and in 10 of 50 with four.
The job goes on once `strace` is killed. `test_strace_attaches_in_the_middle_of_an_eviction` is expected to fail. Nor is a tracer noticed under a program's own seccomp filter, or from outside its namespace of processes.

**Leaving hangs too,** as the check of the promises found in 10 tries of 10. After Ctrl-C, `strace -f -p` waits for one thread at a time. If that is inside a call that needs evictions, nobody lets the agent's thread fetch its orders.
`test_strace_leaves_while_a_call_needs_evictions` is expected to fail. The untraced thread could wait for orders too. That was not built.

`strace -f --seccomp-bpf` hangs in the same way, as a tester of these fixes saw. The thread cannot hide from it, since nothing shows which calls the filter has chosen.
`test_a_job_goes_on_under_a_strace_that_chooses_calls_by_a_filter` is expected to fail.

| Not built | Why |
|---|---|
| Serve the tracer's fault beyond the limit | Its page can be in the staging area, halfway through a batch. |
| Fail that fault, by poisoning the page | The program's own threads would get SIGBUS. |
| Be the thread's tracer ourselves | A debugger could then not attach. |
| Evict from a process, which `strace` would not find | It would outlive a kill of the job's process, with its pages in hand. |

**KH5, open.** `strace -f -p` hangs a job that is evicting as it attaches (10 of 50 with four threads). That batch stays traced. Tracers in another PID namespace go unnoticed too. Expected to fail: `test_strace_attaches_in_the_middle_of_an_eviction`.

**KH6, open.** `strace -f -p` hangs as it leaves (10 of 10). The untraced thread could wait for orders. Not built. Expected to fail: `test_strace_leaves_while_a_call_needs_evictions`.

**KH7, open.** `strace -f --seccomp-bpf` hangs a paged job. An untraced thread would get ENOSYS. Expected to fail: `test_a_job_goes_on_under_a_strace_that_chooses_calls_by_a_filter`.
