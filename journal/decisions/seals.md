# What a seal is, and where it lives

**Result.** A seal is a hidden file beside the index, bound to its inode and ctime. It has a digest for each page, and the node keeps only one for each megabyte in memory.

A seal has to stop counting when its file changes, even if size and mtime are kept, so it records
the ctime. That rules out an extended attribute: setting one changes the ctime that it would record.
A database of seals would need a daemon or a shared folder. So it is a hidden file beside the index,
and its owner says who vouches for it.

The ctime has three gaps, each closed when sealing:

- A change within the same tick gets the same ctime, so sealing outlasts the tick.
- A writer that has a page mapped and dirty changes it without a new ctime, so sealing takes a read
  lease, which fails while there is a writer.
- On tmpfs a page that was read through a writable mapping can be written with no fault at all, so
  files there are refused.

| Digests | In memory for 90 GB | Read for one fault |
|---|---|---|
| One a page, all in memory | 350 MB | 8 KB |
| One a run | 11 MB | 256 KB |
| One a page on disk, one a megabyte in memory (chosen) | 2.7 MB | 8 KB, and 4 KB of the seal |

The first breaks the limit on tables, and the second makes faults on a fast disk several times slower.
Two levels also tell a damaged seal from a damaged file. A damaged seal costs only the sharing. A
page that differs from a good seal ends the job, which may already have had other pages of the
sealed content from holders.
