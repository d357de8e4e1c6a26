# A shard that stops inside a call keeps its lane

**Open.** It costs time only. Found when a test that stopped a shard at a random place failed now and then.

**How it shows.** A shard loses its core in a call on its userfaultfd, or just beside one. The faults of that lane then wait until the shard runs again, and the 50 ms do not hold.
Shards run at a raised priority, so the scheduler keeps that short. A tracer that stops the thread does not.

**Cause.** The kernel refuses an install only while an event is unread. If the loop read the lane while a shard's call was still to come, it might take an event out of the way, and the late call could fill a page that has been discarded.
So `UserfaultGate` keeps the loop from reading until the call has ended. A page between its commit and its install cannot be taken back either.

**Counts.** Each run stopped one shard for 3 s, under 64 threads, on a busy machine.

| Where the shard stood | Runs | A fault waited 3 s |
|---|---|---|
| Anywhere, as the old test had it | 47 | 2, both after `UFFDIO_COPY`. 36 were asleep in `ppoll`. One more run found no busy shard in its 30 ms. |
| After `sendmmsg` or `recvmmsg`, with pages under way | 100 | 0 |
| After `UFFDIO_COPY` | 16 | 16 |

**Options,** weighed and not built.

| Option | Why not |
|---|---|
| The loop reads single messages while `fdinfo` shows a pending fault | A signal can take the fault away in between, and the read then gives an event. |
| The loop puts another file on the shard's descriptor | That stops a call which has not begun, but not one that has lost its core in the kernel. |

**Tests.** The old test mostly found its shard asleep, and claimed more than the code gives. `test_no_fault_of_a_full_load_waits_for_a_lost_lender_or_shard` now always stops one in the middle of a step.
`test_nor_for_a_shard_that_is_stopped_as_it_installs_a_page` is expected to fail. The rounds `stopped-shards-...` still stop shards anywhere, and check every byte.
