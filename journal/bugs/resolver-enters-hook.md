# A library's IFUNC resolver crashed in a hook

**How it shows.** A tester of the connectors wrote a library whose resolver calls `open`, `read` or `pthread_mutex_lock`, and built it with `-z now -fno-plt`. The program dies of SIGSEGV before `main`, with no message. 0.2.0 does the same.
With lazy binding it works, and with `-z now` and a PLT it crashes without pagelend too. No real library is known to do this.

**Cause.** The loader relocates linked libraries before the preloaded agent. So the resolver enters a hook whose own table of addresses is still empty.

**KH24, fixed.** A hook that is entered so early first relocates the agent (`src/agent/base/relocation.cc`). It finds the loader's list through `/proc/self/auxv` and `DT_DEBUG`, so this needs `/proc`. The loader later writes the addresses again.
A raw call in each hook would not have served `fopen` or the mutexes.

**Wrong guess.** The agent at first looked for itself by `_DYNAMIC`, whose address itself needs a relocation.

**Test.** `test_a_librarys_resolver_calls_a_function_that_has_a_hook` failed before.

**Cost.** One comparison at each hook's first call.
