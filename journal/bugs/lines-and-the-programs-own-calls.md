# Lines did not give way to the program

**Closed:** by default, and by an entry, [only listed builds get lines](../decisions/listed-digests.md). With `--lines` or a digest, this is [the user's word](../../docs/lines.md#your-word). Test: `test_an_entry_changes_no_unlisted_program_that`. The rest is of 0.5.0.

Found by the review of 0.2.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A crash after `mmap` with `MAP_FIXED`, or `munmap` | A stub lay in a hole that the program had left | Every hook that changes a range first takes out all stubs, patches and the window, if one lies there | `maps_over_a_stub` and four others |
| Loads read the old heap after `shmat(SHM_REMAP)` | The kernel sends no event | `shmat` is a hook, and ends lines | `attaches_a_segment_over_lines` |
| `malloc` failed under `ulimit -v` | The window took 110 MB for good | No lines under a limit on addresses or data. Setting one gives the addresses back | `has_an_address_limit`, `limits_its_addresses_later` |
| A program's filter killed it in a stub | Stubs call `gettid` and `futex` | Installing a filter ends lines | `forbids_the_calls_of_stubs` |
| A crash in code that jumps past its `lock` prefix | The jump covered the branch's target | An instruction is refused if a branch within 4 KB leads inside it | `skips_a_prefix` |
| The same through a pointer, or from afar | No search finds such a branch | The jump comes after a `lock` or segment prefix, so both ways lead to the stub | `skips_a_prefix_through_a_pointer` |
| A crash after a raw `madvise` | It emptied a stub, whose addresses a plain run has free | No lines if the code may make that call | `discards_a_stub_behind_the_library` |
| Per-CPU counters lost updates | The kernel does not restart a sequence from a stub | No lines if the code has glibc's signature for abort handlers, or registers sequences itself | `SystemCalls.ARestartableSequenceIsARisk` |
| A raw `munmap` went unseen | The search took `ud2` to fall through into a wrapper, and so knew its number | Traps end a way. A number is unknown if it passes through one of the first four arguments, or a place where a function may start | `SystemCalls.AWrapperMayMakeAnyWhateverComesBeforeIt` |
| By reading: a line of a dead daemon could be used | The reader checked the tag before `resuming` | The tag is checked last | `LineReader.UsesNoLineOfADaemonThatIsReplacedMeanwhile` |
| A child of a raw fork kept its patches when lines should end, and a new patch could have overwritten the bytes that they borrow | Only the daemon's window listed the patches | The agent keeps its own list, takes out a parent's first, and refuses a patch that overlaps another | `handles_a_signal_in_a_child_of_a_raw_fork` |

The scenarios are in `test_lines.py`. The stricter search refuses none of the test machine's system libraries of under 5 MB that the old one took.

The check of branches at first kept 3,000 decoded instructions, which left 3.9 MB in each of the daemon's threads. It now keeps only their offsets.
Checking `resuming` first of all was wrong: a child of a raw fork has no control memory, and crashed.

## What is left

A program that runs the later bytes of a redirected instruction as another one, from afar, runs the jump's distance as code. No compiler makes such code.
`test_a_program_may_run_the_end_of_a_load_as_another` shows it, and is expected to fail.

A jump that changed only the first byte, and took the next four as its distance, would mend that. It was not built: its one target is often inside the program itself,
as it is for every load with a small four-byte offset, and [a program that reads its code](../decisions/lines-off-by-default.md) would still see the change.

**KH26, open.** With lines, a far jump into the middle of a redirected instruction crashes. A jump that changes one byte was not built. Expected to fail: `test_a_program_may_run_the_end_of_a_load_as_another`.
