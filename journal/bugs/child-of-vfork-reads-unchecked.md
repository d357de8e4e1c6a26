# A child that shared its parent's memory read an index unchecked

**No wrong answer is left.** Such a read now ends the job with a message, which is still a lesser bug for a correct program.

**How it showed.** A sealed index had a damaged page. A child of `vfork` or `clone(CLONE_VM)` read that page, and the job had status 0.
So did the parent, if the child had only closed the number and opened another file there, or had sought in it, before the parent's first read of a duplicated or inherited descriptor. 0.5.0 has the same code.

**Cause.** What the agent knows of each descriptor lies in memory, which such a child shares, while its descriptors are its own. The child therefore got no lane, and took every file for a plain one. It also recorded that, and the parent believed it.

| Option | Verdict |
|---|---|
| **The child records nothing, and its read of an index ends the job** | Taken. POSIX forbids a read between `vfork` and `exec`, and `CLONE_VM` without `CLONE_THREAD` is rare. Opening, duplicating and seeking still work, so a redirection does. |
| The child uses its parent's lanes | It can be killed alone, and would leave their locks taken. The parent's openings are also by the parent's numbers. |

**Cost.** One `getpid` more for each read of an index. After a `clone(CLONE_VM)`, also for each read of any other file.

**Tests.** `test_a_child_that_shares_memory_lets_no_damage_pass` and `test_such_a_child_may_open_an_index_for_its_next_program`. `test_such_a_child_reads_an_index` is expected to fail.
