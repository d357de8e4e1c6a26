# A node went a few pages over its limit

**How it showed.** The check of the promises saw a node of 20 MB one page over, with no excess, in one of a dozen plays of `dumps`. The review of
0.2.0 had seen 80 KB once, and the paging simulator more in long runs.

**Cause.** A temporary trap in the ledger logged each charge that crossed the limit.

- A batch of the scratch store fetches the live pages between its new ones, so as to write all in one request. Those frames could fill the reserve to
  the last page, and one batch could go ahead beyond it. A batch is up to twice the reserve on a node under 128 MB. With the reserve gone, each disk read passed the limit too.
- Sketches of pages that might be patched, and the compressed tier, could fill the reserve too.
- An unused patch was written out into a frame for which nobody had made room.
- When nothing at all can be evicted, the first waiting charge is granted. That did not count as an excess.

**Fix.** A batch leaves half of the reserve. If that is too little, it fetches nothing, and writes its new pages in several requests, around the live ones.
Sketches, the tier and unused patches leave that half as well. The first waiting charge is still granted, since the job would hang otherwise, and is reported as an excess.

**Tests.** `ABatchGoesAroundLivePagesWhenThereIsNoRoomToRecallThem`, `WatchesLeaveHalfOfTheReserve`,
`AnUnusedPatchStaysWhileTheNodeHasNoRoomForItsPage` and
`WhatIsAdmittedBeyondTheLimitIsExcess`. The round `dumps` no longer expects the bug.

**Cost.** More write requests on a small node that is out of room, which a hard disk feels. It was not measured.

**Wrong guesses.** The reader from outside, and `force_charge` for a page that is cut in two. The round `dumps` only has a disk without delay and a job that rewrites at random.
