# A program without the agent moves a reader's position, and its job is ended

**Open.** It gives no wrong answer. It is what remains of [a wrong one](read-at-the-end-moves-anothers-seek.md).

**How it shows.** A job shares an index's descriptor with a static program, or with one outside the job. That seeks or reads in the microsecond between two seeks of a job's `read`, and the old or the new position is less than one read from the file's end. The job is ended with status 125, although both programs are correct.
A process of the job that stands still for a second in its turn loses it, and then counts as such a program. So does one that the node has never answered.

**Cause.** The agent looks at the position, and then steps over what the file has left. The kernel has no call that does both. Once the step was too long or too short, another program may have seen it, so it cannot be taken back.

**Test.** `test_a_stranger_moves_the_position_in_a_read` holds the reader between the two seeks. Far from the end the read is right. Near it, the job's end is expected to fail the test.
