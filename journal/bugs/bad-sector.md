# One bad sector lost a volume, or sound pages

Found by the review of 0.2.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One unreadable sector in the first 520 KiB, and the volume never opened | Both roots and the slots between them are read in one request, and an error failed all its pages | A request that fails with a medium's error is made again page by page, and either root is enough | `AnUnreadableSectorInOrBetweenTheRootsLosesNothing` |
| An unreadable free slot failed reads of its neighbours, in heaps too | Reads go across gaps | The same | `AnUnreadableSectorFailsOnlyItsOwnPageOfARequest` |
| After a crash in a commit, damage to the main root lost everything, however much later it came | The spare is written before what it points to, and was mended only when a client opened the volume | The node loads a volume whose roots differ when it starts | `test_roots_that_a_crash_left_unequal_are_mended_before_any_client_comes` |

Each test fails without its fix. A failed request now costs one more for each of its pages.

Between a crash in a commit and the next start there is still one good root. If just that one is damaged in that time, what the
interrupted commit changed reads as an error, and so does all below a node of the map that it changed. Closing that takes a third sync in
each commit, or a third root. Neither was built.
