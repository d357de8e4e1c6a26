# Closed files fill a mount's checksums

**`closed-files-fill-a-mounts-checksums`, fixed.** Found by the tester of [the fix that put them in the ledger](takeover-spoils-later-openings.md), which caused it. No release had it.

**How it showed.** Eight programs read a byte of every 512 KiB of 520 sparse files of 8 GiB, and closed each in turn. After 507 files, all got ENOMEM.

**Cause.** A closed file kept its checksums for as long as the kernel kept its inode.

**Fix.** While half of the room is in use, closed files lose theirs. The same programs then read all 520 files.

**Cost.** The kernel's cache of such a file is emptied when it is next opened.

**Test.** `OpenFiles.AClosedFileLeavesItsRoomForChecksumsToAnother`. The real run takes nine minutes and up to 4.4 GB, so it marks all room but one run as used. It does so after making `OpenFiles`, whose take-over would free those runs.
