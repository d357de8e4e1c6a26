# Unpinning on a slow store says that there is no pin

**Fixed.** Found by the tester of the fixes for pins. It came with the fix of [unpin-is-not-saved](unpin-is-not-saved.md).

**How it showed.** The pinning node's store was frozen. `preload --unpin` removed the pin, and after 10 s said "no node that is up has a pin there".

**Cause.** The node answered only after its save, and one that is silent for 10 s is taken to be down.

**Fix.** After 8 s the request says that it is overdue. A node that has removed pins then answers at once that they are not saved, and the command says so. 0.4.0 ignores the new field.

**Test.** `test_an_unpin_on_a_frozen_disk_says_that_it_is_not_saved` in `tests/system/files/test_pins_and_their_status.py`.
