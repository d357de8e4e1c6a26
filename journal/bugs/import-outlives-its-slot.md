# An import served the index's page for a slot's next content

It never reached a release. The promises' round `neighbours` found it in four runs of four, as garbled cells in the heaps of three jobs that had read one index.
All 76 system tests of images and imports passed meanwhile, since none of them rewrites a page just after its eviction.

A page is compared with the cluster's copy while its slot still waits for the disk. If the job took the page back and changed it in those milliseconds, the slot died there.
`Staging` did not pass that on, since no set had been given the page. So the slot stayed marked as shared, and the next page to get its number came back as the index's.

| Fix | Verdict |
|---|---|
| Compare only the frame that the Scratch hands over once it is written | Each job would first lend its whole copy. |
| Check the MAC again at each fetch | It would pass, since the stale MAC is the index's. |
| `Staging` tells its set of every slot that dies | Chosen. `Staging.TellsItsSetOfASlotThatDiesUnwritten` holds it, and the round passed three runs of three. |
