# A test waited for every second copy, and failed by chance

**How it showed.** `test_a_lost_lenders_pages_come_from_its_mirrors` failed once in a full run. With twenty clusters on three cores, the copies stayed 0.1% to 1.5% short in 18 runs of 200. We took them for lost on their way, but [a full mirror](one-node-mirrored-a-lender-twice.md) is the likelier cause.

**Cause.** Nothing says which copies a mirror lacks, so a lender fills it anew only when an eighth is missing. A missing copy costs one disk read. The test's set-up waited for all of them.

**Fix.** The set-up also goes on if 97% have been made and nothing has changed for 5 s. What it then demands of the job is as before. Filling a mirror anew for one lost packet would keep large lenders copying for ever.

**KP53, fixed.** Up to an eighth of the copies could be missing for good. A mirror now says which it lacks: see [comparing-copies](../decisions/comparing-copies.md), and `LostNews.AFewLostChangesAreMended`. A full mirror [hands its place over](restarts-leave-pages-without-copies.md).

## It failed again, under a load of 136

313 of 2,233 pages came from disk. With eight to twelve clusters on two or three cores, 5 of some 130 runs failed so, and 4 waited in vain for their copies. A scratch build logged why each page went to the disk, and why each mirror ended.
Our guess, that the refill takes a late mirror for a lost one, was wrong: in every logged case the mirror answered, and lacked the page.

- A lender that serves on busy cores passes all its pages on, as it should. If that happened in the test's last pass before the death, the fullest lender had just got them. C3 holds only after a second, and the test did not wait for that.
- While one of five lenders withdraws so, 48% of the rest is in use, and mirrors change to stripes. They change back only under 34%, and the test used 39%. So it waited for whole copies in vain, or killed a lender whose mirrors had just been ended.

The test was wrong: memory was not plentiful, and the pages were not old enough. It now has eight lenders, and waits for the copies once more before the death. The job and the bound, a tenth of the dead lender's pages, are as before.
That pages lack copies while their mirror changes its kind is part of [pages-lack-protection](pages-lack-protection.md).
