# A pin missed its loss

**How it showed.** Found by the tester of indexes, as `indexes/pin-misses-its-loss`. After one lost packet, what a lender's own job had displaced was never loaded again.

**Cause.** The lender told of it once.

**Fix.** It repeats the notice at doubling intervals, for 256 of its reviews. Each makes the pinning node count the index once more.

**Test.** `test_a_pin_is_loaded_again_though_the_notice_of_its_loss_is_lost`.
