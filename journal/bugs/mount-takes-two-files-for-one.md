# A mount gave two files one inode number

**How it showed.** Found by the tester of indexes, as `indexes/mount-takes-two-files-for-one`. With two file systems below the source, `dlopen` of one's library gave the other's code.

**Cause.** The mount has one device, and passed `st_ino` on.

**Fix.** The first file system keeps its numbers. The others' have their place in the ledger in the top bits, in listings too.

**Test.** `test_files_of_two_file_systems_are_not_the_same`.
