# A mount kept a half-built index

**How it showed.** Found by the tester of indexes, as `indexes/mount-keeps-half-built-index`. One read while a builder filled the file through a mapping, and all later opens got those bytes.

**Cause.** A store to a dirty page moves no time, and the mount kept the kernel's cache for equal times.

**Fix.** The cache lasts only for a settled version: its tick has passed, and it has no writer. Until then it is emptied before each read. On a server, which shows no writer, it is emptied at each open until the last write is a minute old. See [mount-contents.md](../decisions/mount-contents.md).

**Test.** `test_a_builders_stores_show_though_no_time_moves`.
