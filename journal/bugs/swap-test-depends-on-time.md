# A test of the swap device failed on a busy machine

Found by the review of 0.2.0.

`OffersPagesToTheOwnerOnceTheyAreOnDisk` counts the pages that reach the daemon. The swap server drops unsent pages once the daemon has been
silent for two checks of 20 ms, which is right, and which a busy machine under TSan brought about.

The interval is now an argument, and that test gives an hour. Its assertions are as they were.
