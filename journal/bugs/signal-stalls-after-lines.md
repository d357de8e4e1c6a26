# Setting a handler stalled for seconds after lines

**How it showed.** A program that had once had lines called `signal` beside 64 busy threads on two cores, and the call took 4 to 9 s. `dlopen` takes the same path.

**Cause.** No thread may be [inside a stub](stubs-on-the-programs-stack.md) once there is a handler. The kernel does not show where a runnable thread is, so the hook waits until each
has run for a millisecond. It watched them one after another, and each wait lasted a whole round of the scheduler. So the time grew with the square of the threads.

**Fix.** It watches up to 1,024 at once, and so waits for about two rounds in all.

| On a machine with a load of 85 | Before | After |
|---|---|---|
| `signal` beside 64 busy threads on two cores | 4.1 s | 0.49 s |
| The processor time that 64 threads on one core get meanwhile | 7.2 and 7.8 s | 0.34 to 0.43 s |

`sets_a_handler_beside_many_busy_threads` in `test_lines.py` holds the second figure under 4.1 s, which is the least that the old way could take. It does not depend on the machine's load.

| Option that lost | Why |
|---|---|
| Skip the threads that began after the patches were gone | That serves only a program that starts its threads late. The kernel's start times have ticks of 10 ms. |
| Let each stub count itself in and out | Two more stores for each hit, and the first instruction of a stub is still uncounted. |
| Have the agent's thread wait as soon as the patches are out | It could not evict meanwhile, and a thread in a stub may be waiting for just that. |
