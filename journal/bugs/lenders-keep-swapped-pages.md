# Lenders keep swapped pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KP79, open.** Lenders keep some megabytes of a swapped job that has ended. Cores hold freed slots back. Expected to fail: `test_lenders_keep_nothing_of_a_swapped_job`, in the guest. See [full-swap-device](full-swap-device.md).
