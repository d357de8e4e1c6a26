# Late process reads old bytes

**Fixed.** [Only an index is paged](../decisions/only-indexes-are-paged.md), so the node takes no lease, and any other file shows its changes at once. The rest of this entry is of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW11, open.** A process that outlives `pagelend run` can read old bytes after the job's status 0. It is killed later, and nobody sees its status. Expected to fail: `test_a_process_that_outlives_its_command_prints_no_old_byte`. See [unseen-changes](../decisions/unseen-changes.md).

[The proof of KW1](job-acts-on-old-bytes.md) covers the read. The status could cover it only if `pagelend run` waited for every process that its command leaves behind, which would hang a script that starts a server.
