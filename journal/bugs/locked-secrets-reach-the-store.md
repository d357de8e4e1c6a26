# Locked secrets reach the store

Found by reading the manual and journal of 0.4.0 against its promises.

**KS6, fixed.** `mlock` beyond an eighth of the job succeeds and locks nothing. Secrets then reached the store, which was in the clear.

**Fix.** Each job's scratch is encrypted by AES-XTS, under a random key that exists only in memory. The next daemon inherits it in a record. A scratch that 0.4.0 began has no such record, and stays in the clear until its job ends.

| Option that lost | Why |
|---|---|
| Lock all that is asked for | Programs lock whole indexes for speed, and would be ended. |
| GCM under the boot's key, as for lenders | A batch writes live pages again where they are, while they may be read, and a daemon may die halfway. So the same page must give the same bytes. A nonce for each slot would also take memory. |
| Encrypt the frames in place | Faults and the next daemon read them during the write. |

**Wrong guess.** A hole at first decrypted to noise, which `ShortReadsComeBackRightAlsoPastTheEnd` showed. A sector of zeros now stays zeros.

**Cost.** One pass of AES for each page that is written or read. A write takes a buffer of up to 256 KB while it lasts, and reaches the kernel in pieces of that size. A daemon of 0.4.0 cannot read such a scratch: the checksums, which are of the plain pages, fail.

**Test.** `test_locked_memory_stays_out_of_the_store` failed before.
