# Change without a ctime

Found by reading the manual and journal of 0.4.0 against its promises.

**KW9, open.** In 0.4.0: A change to an unsealed index passes if the mtime is put back and there is no ctime. Identity by times. A server's clock that is a day behind can do the same. It has no test yet. An attempt did not show it: An unsealed index on FUSE without ctimes was overwritten behind its old mtime while one job had it open, and the next job read the new bytes. See [one-version-for-each-opening](one-version-for-each-opening.md).
