# A nested program that starts others by a raw call leaves them unpaged

**Open.** Found by the tester of the agent's fixes. It is the cost of ending [the loop through `env`](preload-loop.md), and breaks J16. 0.4.0 paged these programs.

**How it shows.** In `env -i qemu-x86_64 sh -c 'env -i qemu-x86_64 sh -c ...'`, what the inner emulator starts has no agent. With one level it has.

**Cause.** The same path is started without the agent for the second time, by its own descendant. That is just what a script does which starts anew until `LD_PRELOAD` is unset, so the program is not shown the agent there. A raw `exec` passes no hook that could put it back.

**Why it stays open.** Undoing that fix would bring back a job that never ends. Hiding the agent only from known shells and interpreters would do so for all others. Here no byte is wrong, and `pagelend run` names such a process once it has over 16 MiB.

**Test.** The second case of `test_a_raw_exec_below_emptied_environments_keeps_the_agent` is expected to fail.
