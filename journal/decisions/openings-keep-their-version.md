# Openings keep their version

**Result.** A reader of an index gets the content that the file had when it was opened, or its job is ended. Only a seal, the node's watch or the node's copy of that content vouches for a byte after the file's status has moved.
This replaces the second half of [one-version-for-each-opening.md](one-version-for-each-opening.md).

## The problem

0.5.0 let a reader go on with a new version if that had all the bytes which it had read. That shows nothing about the rest, which may be half written. Each patch left a narrower remainder:
[after a restart](../bugs/half-written-file-after-a-restart.md), on a full node, and [through the cache of FUSE](../bugs/fuse-cache-passes-for-the-new-version.md). All went on where evidence was lacking.

## Options

| Option | Verdict |
|---|---|
| More marks that outlive the daemon | A file that is opened while no daemon runs can never have one. |
| Hash the whole file at each opening | That is a seal, at the price of a full read for each job. |
| **Without the watch's word, give only the node's copy** | Chosen. The history of reads, the second reading, the lock around both and the marks go. |

**Cost.** [A harmless change can end the reader of an unsealed index](../bugs/harmless-change-ends-a-reader.md).

## A seal that has gone

A first trial ended a sealed index's reader if the seal was removed and the daemon replaced, since the second reading had covered that. Where the status had not moved, 0.5.0 read such a file unchecked.

| Option | Verdict |
|---|---|
| The process keeps the seal open, or mapped | It takes a descriptor or address space of the program's, and a file server can still remove it. |
| The daemon hands its openings to the next | More kept records, and the same trouble on a server. |
| **The process keeps the 32 bytes of the fingerprint** | Chosen. A node already makes lost digests again from the file, and checks them by the fingerprint. |

Such an opening shares no pages, since only the user vouches for the fingerprint. Without its seal's file, the node hashes the whole index once, and a megabyte for each scattered read.
`test_a_sealed_indexs_reader_outlasts_a_new_status_and_daemon` has the cases, and `test_and_is_still_checked_then[damage]` gives wrong bytes with 0.5.0.
