# An imported read is many system calls (open)

A tester of imports found these. No fix has been tried, and they have no tests yet. All need a sealed file, but for the last in the table.

| How it shows | Cause |
|---|---|
| One thread closes the descriptor during another's long `read`, and opens a file that gets its number. The read gives that file's bytes. | Each slice uses the number anew. |
| A signal's handler jumps out of the read. The position is at the end, and the buffer is partly unfilled. | Signals are blocked only within each slice. |
| A `dup2` beside long reads finds its target closed again. | The agent's descriptors take numbers in the program's table. |
| A program with a write lease on the file dies of SIGIO at its own read. | The agent opens the file anew. |
| While the read waits for a silent server, other threads' `mmap` and `malloc` wait too. | It waits inside a session. |
| A seccomp filter that kills on `socket` kills at any read of 1 MiB or more. | The agent asks the node about the file. |

The node has its part too. Imports from a silent server can hold up other jobs, a full backing store ends a job that would have fitted, and the file stays open for
a while after its reader has exited, so that `umount` fails.
