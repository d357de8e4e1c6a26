# A test waited for every second copy, and failed by chance

**How it showed.** `test_a_lost_lenders_pages_come_from_its_mirrors` failed once in a full run. With twenty clusters on three cores, the copies stayed 0.1% to 1.5% short in 18 runs of 200. We took them for lost on their way, but [a full mirror](bug-one-node-mirrored-a-lender-twice.md) is the likelier cause.

**Cause.** Nothing says which copies a mirror lacks, so a lender fills it anew only when an eighth is missing. A missing copy costs one disk read. The test's set-up waited for all of them.

**Fix.** The set-up also goes on if 97% have been made and nothing has changed for 5 s. What it then demands of the job is as before. Filling a mirror anew for one lost packet would keep large lenders copying for ever.

**KP53, partly fixed.** Up to an eighth of the copies could be missing for good. A mirror now says which it lacks: see [comparing-copies](comparing-copies.md), and `LostNews.AFewLostChangesAreMended`. A full mirror is still replaced only if it has under three quarters of its part. That has no test yet. See [bug-one-node-mirrored-a-lender-twice](bug-one-node-mirrored-a-lender-twice.md).
