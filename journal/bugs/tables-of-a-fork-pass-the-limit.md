# The tables of a fork pass the limit

**Partly fixed.** Found by `pagelend-sim check --paging`, in one seed of 3,000. Seed 921 had 2,053 of 2,048 pages charged. No byte was wrong.

**Cause,** traced with a debugger. `AddressSpace::copy_from` makes the child's tables, and `TableBudget::charge` counts what lies beyond the allowance afterwards, as unbidden.
Hosted pages give way to that at once. On a node that is full of its own pages, only the reserve of a 128th does: 16 pages here, against 27.
An allowance of 20 pages in the simulator had hidden it for a while.

| Option | Result |
|---|---|
| Each slice waits for its charge. | The parent [gives no victims](large-fork-stalls-others.md) until the copy is whole. A job that is alone on its node would wait for ever. |
| A second set of tables is charged at all times. | Every large job would lose that memory for good. |
| The hook's `fork` call leaves that much free. | The seed failed as before, at a later fork. Free room is anybody's until the fork comes. |
| **`ForkRoom` holds that much, until the copy begins.** | Chosen. The seed holds, though any change gives it another story. |

**Test.** `ForkRoomTest.RoomIsMadeForTheChildsTablesToo`.

**Still open,** by reading. A raw fork has no room. Others can take it between the slices of a long copy. It is for one fork at a time, and at most a 32nd of the job's limit.
Tables are charged at about 0.27% of what the parent has touched, so a job of twice its node can be 0.5% over until its fork has been copied. `pagelend status` counts that as excess.
