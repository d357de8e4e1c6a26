# Evidence from file servers

**Result.** A file without a seal is an index only where its times can be believed and its pages can be read twice. Otherwise it is a plain file. No sample of pages stands in for that any more.

| What lacked evidence in 0.5.0 | Now | Cost |
|---|---|---|
| A file system that shows no ctime | Its files are no indexes without a seal. | A file on FUSE whose ctime equals its mtime needs a seal, or a `chmod`. |
| A second read that the cache of FUSE answered | The node reads with `O_DIRECT`. | A server that refuses it needs seals. |
| A descriptor on FUSE, CIFS or 9p that the agent had not opened anew | Without a seal it is a plain one. With a seal the process reads it itself, and checks each byte. | It gets no page from the cluster. If its file has been replaced by another sealed one, the job is ended. |
| The minute for a builder on the server, which ran from the mtime if that was earlier | `seal` counts from the ctime, by the server's clock. A node counts from when it first saw the version, unless the ctime is a day old. | Each node's first job on a fresh, unsealed index has a copy of its own. |

## Options that lost

| Option | Why |
|---|---|
| More sample pages | A builder's last stores can miss any sample. Eight pages cost eight reads of the server for each opening. |
| Count from the ctime by the node's clock | A server whose clock is 25 s behind defeats it. A day is the only agreement of clocks that is still assumed. |
| Let a node that has not yet waited use the cluster's copy, but add nothing to it | It would save the cost above. It was not built, since every node that misses a page now loads it for all. |

## A wrong guess

A trial failed `test_only_the_first_opening_waits_out_a_tick_of_whole_seconds`, and whole seconds were suspected. The test's server hid the ctime in order to get them, so its file was rightly no index. That server now rounds the ctime instead.

The tester of promises then found that a cached status which was out of date made an index on FUSE a plain file, and that a replaced file's new inode number passed for a new descriptor.
The agent now asks the server before it opens an index anew, and believes no inode number there. A mount reads such a source with `O_DIRECT` too.
