# A library's IFUNC resolver crashes in a hook (open)

**How it shows.** A tester of the connectors wrote a library whose resolver calls `open`, `read` or `pthread_mutex_lock`, and built it with `-z now -fno-plt`. The program dies of SIGSEGV before `main`, with no message. 0.2.0 does the same.
With lazy binding it works, and with `-z now` and a PLT it crashes without pagelend too. No real library is known to do this.

**Cause,** by reading. The loader relocates linked libraries before the preloaded agent. So the resolver enters a hook whose own table of addresses is still empty.

No fix was built.

**Test.** `test_a_librarys_resolver_calls_a_function_that_has_a_hook` is expected to fail.

**KH24, open.** An IFUNC resolver that calls `open` crashes, if built with `-z now -fno-plt`. The agent is not yet relocated. Try a raw call until it is. Expected to fail: `test_a_librarys_resolver_calls_a_function_that_has_a_hook`.
