# A pin passed to a file that did not fit

**How it showed.** Found by the tester of indexes, as `indexes/pin-takes-the-whole-cluster`. A pinned file's replacement took 85 of the lenders' 96 MiB for good.

**Cause.** Lenders were told of each pin that had an index.

**Fix.** They are told of a replacement only once it has been whole. The first file that a new daemon finds is pinned at once, so that a restart drops no pin. So one that was replaced while the node was down can still be too big.

**Test.** `test_a_replacement_that_does_not_fit_is_not_pinned`.
