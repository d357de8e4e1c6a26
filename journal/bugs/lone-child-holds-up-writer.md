# A child without an agent cannot give a file back to its writer (open)

**Fixed.** [Only an index is paged](../decisions/only-indexes-are-paged.md), so the node takes no lease, and any other file shows its changes at once. The rest of this entry is of 0.5.0.

**How it shows.** A tester of the core forked a child in a root without `/proc`, which inherited a paged file. A writer of that file then waited for 20 s, and the job was ended. No byte was wrong.
The message blamed a stopped process, and now names this case too.

**Cause.** Only the agent's thread can replace a mapping, and the node does not even know such a child's pid.

No fix was built. The parent could give its files back before such a fork, but it cannot foresee every obstacle, nor a raw fork. The same tester saw a job ended at a writer's open after it had set its limit of addresses below its size.

**Test.** `test_a_file_that_it_has_mapped_gets_a_writer` is expected to fail.

**KE17, open.** Such a child holds up a paged file's writer for 20 s, and the job ends. Give files back before such a fork. Expected to fail: `test_a_file_that_it_has_mapped_gets_a_writer`.
