# Locked secrets reach the store

Found by reading the manual and journal of 0.4.0 against its promises.

**KS6, open.** `mlock` beyond an eighth of the job succeeds and locks nothing. Secrets then reach the store, which is in the clear. Try encrypting the scratch under the boot's key. Expected to fail: `test_locked_memory_stays_out_of_the_store`.
