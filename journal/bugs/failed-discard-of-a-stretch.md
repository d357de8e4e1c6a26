# A stretch's discard that failed was taken to have done nothing

**Fixed** before any release had [stretches](../decisions/stretches.md). Found by reading, and then reproduced.

The kernel lets go of the mapping lock while a discard waits for its event to be read. If a raw `munmap` takes the end of the range meanwhile, Linux 7.3 empties the rest and then says ENOMEM. A raw `mlock` there should give EINVAL in the same way.
The agent took any failure to mean that every page was still there, and tried to move the victims instead. Mostly it found them missing, which is right. But it leaves a page alone that has an event, or whose lane has one, and reports it as still in place.
The node then served the next fault on such a "resident" page with **zeros, in silence**. One raw call was enough, if it was the process's first.

The simulator missed it, since its agent never looks at the discard's result.

| Option | Verdict |
|---|---|
| End the job after any failure | A locked mapping fails the call without harm, and a correct program would be ended. |
| Take every failure for a drop | Locked pages would be loaded again for ever. |
| **Go by the event** | Chosen. The kernel empties nothing before it has reported that. After an event and a failure, every victim counts as evicted with a rest, so a half that has stayed wins over the copy. |

`test_a_raw_call_unmaps_its_end` stops the daemon, and lets the two calls meet.
