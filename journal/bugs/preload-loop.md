# A program that set `LD_PRELOAD` and started itself anew did so for ever

**How it showed.** A tester of real programs ran a script that execs itself until `LD_PRELOAD` names just its allocator. It never got further.

**Cause.** The hook of `execve` puts the agent in front again, and the new program saw that.

**Fix.** If a program sets the variable to the libraries that it already has beside the agent, it is named in `PAGELEND_UNSEEN_BY`. When it starts again, it loads the agent and takes it out of the value. Its own children get it back from the hook.

The first fix did that for whichever program came next. A tester then saw QEMU's children run without the agent, since it starts them by a raw call. `test_another_program_keeps_the_agent_for_a_raw_exec` shows it.

**Test.** `test_a_program_starts_anew_until_it_has_its_own_preload` failed before. Such a script may start once more than it does without pagelend.

**Not chosen.** Always hiding the agent: a program that starts another by a raw call passes no hook, and that one would not be paged.

**KH22, fixed.** A program that started itself anew until `LD_PRELOAD` was unset or empty looped too. It differs from `env -i` in that it keeps the job's other variables, and then it is now named in the same way.
`test_a_program_starts_anew_until_it_has_no_preload[LD_PRELOAD= exec]` and `test_such_a_program_and_its_children_are_still_paged` failed before.

It still looped if `env` removed the variable for it, since that named `env`, or if it emptied its whole environment. Hiding the agent from whichever program comes next is what lost QEMU's children.
So the variable now also holds a digest of the path for which the agent was last put back. If it must be put back for that same path again, a descendant has come round, and the next program does not see the agent.
The cases with `env` of that test, and `test_a_script_that_starts_anew_through_env_is_still_paged`, failed before.

**Cost.** An emptied environment gets one more variable. A program that is started twice in a row without the agent, the second time by its own descendant, passes no agent to a raw `exec`.
