# Frozen job holds up a writer

**Fixed.** [Only an index is paged](../decisions/only-indexes-are-paged.md), so the node takes no lease, and any other file shows its changes at once. The rest of this entry is of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KS10, open.** A reader of a file delays its writers by 20 s, by mapping it and freezing the job. The lease waits for the agent. Expected to fail: `test_a_debugged_job_holds_up_no_writer_of_its_file`.

| Way | Outcome |
|---|---|
| End the job once a writer has waited for 2 s | Built, and undone. The writer still waits, and it gets in sooner only by ending correct jobs: one that a debugger held for 3 s, and which goes on today, was killed. |
| The same, only for a file of another user's | Not built: a site's shared files are nearly all another user's, so the same jobs would be ended. |
| The same, only if the agent's thread is stopped or frozen | Not built: its user can as well starve that thread, or fork a child without one. |
| Let the writer in, and take the pages away | Only the process's own threads can unmap its pages. When it thaws, the program's race with the agent's, and read old bytes. |

A sealed file, or one in a folder of `indexes`, has no lease, and its writers wait for nobody.

**KE7, open.** `touch` or a writer ends a job that is frozen or debugged for 20 s. Only the agent can give the file back. Expected to fail: `test_a_debugged_job_holds_up_no_writer_of_its_file`. See [unseen-changes](../decisions/unseen-changes.md).
