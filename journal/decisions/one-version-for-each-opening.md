# One version for each opening

**Result.** A reader checks the seal itself, and ends its job where it cannot go on, since programs take EIO for the end of the file.

**Partly replaced** by [openings-keep-their-version](openings-keep-their-version.md): a reader no longer goes on with a new version.

## The problem

A reader got EIO where nothing had changed, and programs took that for the file's end. Its fall-backs and the page cache passed the seal by, and took a new ctime for harmless.

## Options

| Option | Why not |
|---|---|
| Keep EIO, and give the job 125 as it exits | A script commits its short result before that. |
| In doubt, read the file itself | A job with status 0 could see two versions. |
| Keep checksums at the node | They go with the daemon, and miss what the process reads itself. |
| **The process checks the seal, and remembers what it has read** | Chosen. Only this was built. |

A reader ends its job where it cannot go on. Without a seal it keeps the ranges that it has read and one sum of their digests. After a new version it asks the node's watch, and in doubt reads those ranges again.
So a write that nobody has seen, to parts that it has not read, gives it the new version whole.

## Wrong guesses

- The seal check overflowed a stack of 1 KB. Reads now run on the agent's own stacks, which also fixes that for reads from the node.
- Opening the seal in each read took a descriptor's number from other threads. A thread with its own table needs the daemon. So the digests come from the node, and from the seal only if that fails.
- A daemon of 0.4.0 takes a new verb for `close`, so a newer agent waited 5 s for each answer (`new-job-stalls-on-old-daemon`, from the tester of these fixes). The node now says which verbs it knows.

## Cost

One run each on a busy machine, of a sealed local file of 200 MiB in the page cache, before the digests came from the node, which adds a round trip for each scattered read:

| | 0.4.0 | Then |
|---|---|---|
| Reading it in order | 0.06 s | 0.36 s |
| 50,000 reads of 100 bytes | 0.11 s | 1.35 s |
| 2,000 opens | 0.07 s | 2.56 s |

## What remains

| Id | State |
|---|---|
| KW4 | [Partly fixed](../bugs/reads-pass-the-seal.md) |
| KE3, KE4 | Fixed for readers. A mapper goes on with pages that its node has read from the file before, and is ended at any other. |
| KW8 | [Partly fixed](../bugs/first-read-is-believed.md) |
| KW2 | [Partly fixed](../bugs/fitting-index-shows-changes.md) |
| KW31 | [Fixed](../bugs/replaced-on-fuse.md) |
| KW9, KW10 | Open |
