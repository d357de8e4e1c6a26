# An ignored signal interrupted another thread's wait

**KW34 is fixed.** Hooks leave ignored signals open only if the node's search has found no raw `rt_sigaction` or `clone` in the program or its libraries, and no code has been generated.
New code waits for the hooks that have left some open. `test_a_handler_that_a_raw_call_sets_runs_in_no_hook` holds it.
**The stray EINTR of KE54 stays open,** and now also meets those programs, and any with threads for the moment after a `dlopen`. The rest is the history.

**How it showed.** A tester found that `epoll_wait` gave EINTR in a program without any handler, if a child exited while another thread made memory calls. 0.2.0 does the same.

**Cause.** Each hook blocked all signals. The kernel drops an ignored signal only if the thread that it is aimed at has not blocked it. So SIGCHLD was queued, and woke another thread.

**Fix.** In a program with threads, a hook asks the kernel which signals are ignored, and leaves those open. `sigaction` for such a signal waits for the hooks that are under way,
so that the new handler runs inside none of them.

**Tests.** Both cases of `test_ignored_signals.py` failed before. The scenario `ignored_signal_gets_a_handler_beside_hooks` hangs without the wait.

**A child of `vfork` hung.** A tester found that the first fix made one wait for ever in `signal`, in about one run of seven, if its parent exited meanwhile. It shared the count of hooks
with threads that had died inside them. Such a child has actions of its own, so it now waits for nothing. `test_a_child_of_vfork_resets_one_after_its_parent_has_exited` shows it.

**Cost.** With threads, each hook makes one `rt_sigaction` for each ignored signal, usually four to six.

| Option that lost | Why |
|---|---|
| Remember the actions, and ask nothing | A handler that a raw call has set would run inside hooks. |
| Repeat the wait after EINTR | A wrapper cannot tell whether a handler has run, and most waits have no wrapper. |

**What is left.** Hooks still block everything before glibc 2.34, under a program's own seccomp filter, and while another thread is inside `sigaction`.
`test_nor_does_it_under_the_programs_own_filter` is expected to fail.
A raw `rt_sigaction` waits for no hook, nor does a child that `CLONE_SIGHAND` has made without `CLONE_THREAD`, so its handler could run in one that began earlier.

**KW34, open.** A handler that a raw call or a `CLONE_SIGHAND` child sets can run inside a hook. Those wait for no hook. Expected to fail: `test_a_handler_that_a_raw_call_sets_runs_in_no_hook`, which holds a hook up by stopping the daemon. Racing for it had shown nothing. With `dprintf` in the handler, the job hung on the hook's lock.

A hook can only block an ignored signal or leave it open, and nothing tells it of a raw call. Blocking was the first design, and gave plain programs the EINTR above. So this stays.

**KE54, open.** An ignored signal gives a stray EINTR before glibc 2.34, or under an own filter. Hooks block every signal there. Expected to fail: `test_nor_does_it_under_the_programs_own_filter`.
