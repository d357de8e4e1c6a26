# A program that set `LD_PRELOAD` and started itself anew did so for ever

**How it showed.** A tester of real programs ran a script that execs itself until `LD_PRELOAD` names just its allocator. It never got further.

**Cause.** The hook of `execve` puts the agent in front again, and the new program saw that.

**Fix.** If a program sets the variable to the libraries that it already has beside the agent, the next one loads the agent and takes it out of the value. Its own children get it back from the hook.

**Test.** `test_a_program_starts_anew_until_it_has_its_own_preload` failed before. Such a script may start once more than it does without pagelend.

**Not chosen.** Always hiding the agent: a program that starts another by a raw call passes no hook, and that one would not be paged.

**Still open.** For the same reason, a program that starts itself anew until the variable is unset still loops: every `env -i` looks the same. `test_a_program_starts_anew_until_it_has_no_preload` is expected to fail.
