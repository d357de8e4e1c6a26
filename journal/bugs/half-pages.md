# Workers read zeros where half of a page had stayed

Found by the review of 0.2.0.

## How it showed

Forked workers read zeros, or a word as it was before their parent wrote it, in 4 KB of their heap. The job exited with 0.

## Cause

A page is two of the kernel's. One half can be present while the tables call the page absent, and that half is then newer than the
stored copy. A load fills only what is missing, so it does no harm there. But sharing replaces the memory by an image of the
stored copies, and nothing in a page's entry said that its copy was incomplete. There were five ways in.

| Way | Why the half was forgotten |
|---|---|
| A half was locked, or had no access | The agent did not report that it had stayed. |
| A fork met an eviction | The parent was loading the page again, and the child got a plain absent entry. |
| A change of the mappings cut such a page, or its chunk | The load was dropped. |
| An install ended after its first half | The same, if a fork or a cut came before the next try. |
| The daemon was killed in an install | The next one adopted only pages of which both halves were present. |

## Fix

An entry has the flag `incomplete`, which each of those sets. It is recorded, children inherit it, and only the page's arrival clears
it. Forked heaps, imports and lines leave such a page alone. The loader completes it as soon as its turn for memory comes.

Before memory is replaced by an image, pagemap is asked too, with the threads held. That covers the jobs that run with the agent of
0.2.0, and any way in that we have not thought of.

| Where to keep the flag | Why not, or why |
|---|---|
| A fourth source | 0.2.0 would misread it after a downgrade. |
| A longer entry | A thirteenth more memory for tables. |
| **The recorded bit of `ordered`, which moves to the part that is not recorded** | Chosen. No daemon read that bit, and 0.2.0 set it only for resident pages, where the flag means nothing. The format stays 1. |

A page that has never been stored can be half filled too, when a read meets its discard. It gets the flag, so that no import takes it,
but stays with the kernel until it is discarded or unmapped.

## Tests

| Test | Without the fix |
|---|---|
| The scenarios `workers_share_a_heap_that_had_locked_halves` and `workers_share_a_heap_that_had_halves_without_access` | Three of the four cases read zeros. |
| The scenario `workers_share_a_heap_with_halves_that_the_node_has_not_heard_of` | Both cases read old bytes. |
| `ForkedHeapTest.NorIsOneOfWhichAHalfHadStayedAtTheFork` | It needs the flag. |
| The paging simulator, which compares each present half with its entry | It had allowed six uncharged halves. |

The simulator's new check found one more way in 1,000 seeds: a discard of one half cleared the flag of both.

## Cost

A read of pagemap for each stretch that is about to be shared, on the daemon's main thread. A page with a locked half is now
evicted in vain and loaded again, like one with a pinned half, where the half used to escape the limit.
