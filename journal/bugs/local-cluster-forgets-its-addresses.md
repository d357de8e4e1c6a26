# A local cluster forgot its addresses

**How it showed.** The known issues of 0.4.0 had it, as KE61. After `cluster down` and `up`, volumes stayed unverified, and a strict one was not served.

**Cause.** Volumes know their witnesses by address, and each `up` drew new ones.

**Fix.** A folder's next cluster takes the addresses of its last. It draws new ones only if something else has taken them.

**Test.** `test_volumes_outlive_their_local_cluster` fails without the fix.
