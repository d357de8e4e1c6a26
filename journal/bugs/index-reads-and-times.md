# Reads of an index trusted times too much, and too little

Four cases were found by reading the code, and each has a test that failed.

| Case | What happened | Now |
|---|---|---|
| `touch` of an open sealed file | EIO, where 0.3.0 went on. A program that takes an error for the end of the file would have used half an index. | A new mtime is a doubt, as a new ctime was: the node, which checks the seal, and the file must agree. Without the node it is EIO. |
| A process opens the file for writing, then for reading, and writes | EIO. Only the other order was noticed. On FUSE, a write through a mapping moves no time, so it would have read old bytes. | The agent remembers what it has opened for writing, in a table of 16,384 flags. That is one `stat` for each such `open`. |
| A forked child closes its copy of the descriptor | It closed the parent's handle at the node. If the ctime then moved, the node refused the file, and the parent read it unchecked: old bytes and then new ones. | A child leaves inherited handles open. |
| In a mount: a write, the mtime put back, and `chmod` | The node said that the page was damaged. The mount took the new mode for the reason, and read the source: old bytes and then new ones, even under a seal. | It falls back only where the node cannot tell `chmod` from a write, which is without a seal on a server. |

`touch` of an index without a seal stays a change. It opens the file for writing and sets its times, and so does a writer that uses a mapping and `utimes`. inotify shows both alike.

**KE4, partly fixed.** [Readers](../decisions/one-version-for-each-opening.md) outlast `touch`. It still ends the mappers of an unsealed index, for [the reason of KE3](new-ctime-ends-mappers.md). Expected to fail: `test_a_mapper_of_a_servers_index_outlasts`.
