# One ENOSYS ended a mount's checks of rights

**How it showed.** Found by the tester who checked what the code assumes of FUSE and NFS. It was a lead from reading, which the test confirms.

**Cause.** The mount passed on any errno of its source. After ENOSYS for one OPEN or ACCESS, the kernel grants all later ones unasked. It refuses a reply with an error from 512 up, so that caller would wait for ever.

**Fix.** Both become EIO.

**Test.** `test_a_sources_enosys_does_not_end_the_checks_of_rights`. No source that we can set up gives an error from 512 up, so that half has none.
