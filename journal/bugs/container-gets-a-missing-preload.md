# A container's programs were told to preload a file that it lacks

**Fixed.** Found by the tester of the agent's fixes. It came with the fix of [the loop through `env`](preload-loop.md), and was never released. It broke J1 and K1.

**How it showed.** In `env -i sh -c 'bwrap ... sh -c ...'`, or after `unset LD_PRELOAD`, each program in the container wrote "ERROR: ld.so: object ... cannot be preloaded" to its descriptor 2. Without `env -i` none did.

**Cause.** On the way into a container, `LD_PRELOAD` names the agent by its installed path, and gets the passage's in its place. That passed for putting the agent back. If the program had the path for which that was last done, as `/bin/sh` often has, it was given the variable as it had been, with the installed path.

**Fix.** A variable that names the agent by either path has not lost it.

**Test.** `test_a_shell_without_an_environment_starts_one_in_a_container` failed before, with that message.
