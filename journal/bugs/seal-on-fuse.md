# On FUSE a changed file kept its seal

**How it showed.** A tester of imports found two more ways to [the bug of overlays](seal-on-overlay.md). Both gave old bytes with status 0.

| Way | Cause | Fix | Test |
|---|---|---|---|
| A program wrote through a shared mapping, and then read the file | Unlike NFS, FUSE does not write dirty pages back before it asks for a status, so the ctime was the old one | On a file system that is neither local nor a known server, the file is synced first | `test_a_read_sees_what_a_mapping_has_written_to_a_sealed_file` |
| `cp -p` replaced an index on sshfs by one of the same size and time | SFTP has no ctime, and sshfs shows the mtime in its place | There a seal counts only if its own ctime is later than its mtime. The sealer sees to that, or refuses. | `test_no_seal_counts_where_the_ctime_is_made_up` |

Both tests fail without the fix.

At first the sealer saw to it only on FUSE. A seal that was made on the server's own disk then counted through FUSE only if a tick of the clock had
happened to pass, which a test showed. Elsewhere the sealer now sets the seal's mtime back.

**Rejected.** Refusing all of FUSE, which has Ceph's and Gluster's clients too. A probe by the sealer alone would have left the seals of
earlier releases in force.

**Cost.** One sync for each mapping or import of a file there, and one more tick of the clock to seal it. Nothing on sshfs or FAT is paged. An earlier
release's seal on a sound FUSE server is ignored if it was finished within one tick, and the report then says to seal again.
