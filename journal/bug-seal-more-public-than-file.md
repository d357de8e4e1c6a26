# A user who was denied a file could read its seal

Found by the review of 0.2.0.

A seal confirms any guess of a page's content. If the file was readable by others, the seal got mode 644 without a look at the group or
the access list, either of which can shut somebody out.

The seal now always gets the file's group, list and rights to read. If it cannot, and the file is not open to all, only its owner can read
it. The list is copied without its rights to write: before, those held until the `fchmod` that followed.

`test_a_seal_has_the_readers_of_its_file` fails without the fix. Seals of earlier releases keep their mode until they are removed and made again.
NFSv4's own access lists are not copied.
