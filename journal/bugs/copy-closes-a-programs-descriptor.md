# A copy of an index closed a descriptor of the program's

**Gone,** with its cause: [reads and copies take no descriptor](../decisions/reads-through-shared-memory.md).

**Fixed.** Found by the tester of [the fix for sent pages](sent-pages-change-after-their-check.md), which had caused it. No release has it.

**How it showed.** While one thread's `sendfile` waited for its socket, another put a file on number 896. That was closed when the call went on.

**Cause.** The excerpt had had that number.

**Fix.** The agent closes it only if it is still the excerpt, which costs two calls of `fstat` a part.

**Test.** `test_a_thread_takes_the_number_of_a_waiting_copys_excerpt` fails without the fix.
