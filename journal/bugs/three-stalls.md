# Three stalls that were found by reading

Found by the review of 0.2.0.

| Stall | Cause | Fix | Test |
|---|---|---|---|
| A volume's write waited with nothing to wake it | One turn looked at the disk's free space twice, while workers measure it. The first look started no cleaning, and the second made the write wait for it. | One look a turn | `AWriteIsNotLeftWaitingWhenTheDiskBecomesTightAtAnyMoment` |
| Opening a large volume dropped all the hosted pages that its tables displace in one turn | They were charged at once | 2,048 pages a turn | `TheTablesOfALargeVolumeTakeTheirMemoryOverSeveralTurns` |
| A job's reservations could no longer be revoked | One that grew in slices went on after its process had been taken over and had given all back. Nobody would return those pages, and one revocation goes at a time. | Giving all back fails a growth that is under way | `DoesNotGoOnGrowingOnceItHasBeenGivenUp` |

Each test fails without its fix. None of the three has been seen on a running node.

A test on a full disk later got ENOSPC by chance, after it had trimmed enough. By reading, the disk was measured as tight just after the write had been admitted, so that it did not wait
for the cleaner. Such a write is now admitted again: `AWriteIsNotRefusedWhileSpaceIsOnItsWayBack`. That this was the test's cause is not proved, since 48 more runs all passed.
