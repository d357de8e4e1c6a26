# Nodes compare what they hold

**Result.** Counts ride on messages that are sent anyway, and two nodes list what they hold only when those differ. So a lost message leaves nothing wrong for good.

## The problem

Nine bugs had one cause: news of a move, a drop or an end was sent once or twice, and never checked. With each type of message lost for four seconds in the simulator,
the loss of `PushedPages`, `ReplicaChanges` or `AdoptReplicas` left wrong counts twelve seconds later. The loss of `MovedPages` cost disk reads.

## The design

Counts ride on messages that were sent anyway. Only a difference starts a listing, of about 48 runs a millisecond.
New types of message go only to a peer that has sent one of the new fields, so nodes of 0.4.0 count none as malformed. [docs/design.md](../../docs/design.md#lost-news) has the four comparisons.

| Option | Why not |
|---|---|
| Acknowledge and repeat each notice | Three kinds would need queues and timers, and an owner of 0.4.0 never acknowledges. |
| The owner takes any stray for its moved page | A stray may be an older version. That fails its check, which frees the whole run and counts as damage. |
| One side lists, and the other sweeps what was not listed | Both keep runs in hash tables, so a lost part of the list would sweep good copies. |
| A digest in place of a count | A mirror would have to follow each change of three tables. Two errors that cancel out show as soon as either page leaves. |
| A mirror claims a dead holder's runs from their home | It would spare surplus copies where a reader has loaded the run again, but needs a reader's hints for each set. Homes retire those copies within three epochs. |

## What went wrong on the way

- The first mirrors that took over a dead holder's runs lost them again: the home retired the new copy in favour of the dead one, since a holder at rest counted as alive. The same could undo a reader's or a pin's repair.
- A lender with one possible mirror never drew it again, once it had failed in all eight places.
- The fuzzer made a list whose answer was too long for a message.

## Costs

A lender remembers its last moves for an hour, in under a thousandth of its memory. Each copied page takes 22 bytes more on the wire. A mirror with orphans counts differently from its lender, so the two list their runs every other second while those last.
A stray whose page is recorded at another lender stays two epochs longer.

## What is left

- A lender that is drained during its owner's cut and stops before the cut ends takes the news with it.
- A reader that starts within 1.4 s of a holder's death still reads from disk. So it does if the mirror had no free memory at that moment.
- A mirror asks whichever daemon has the owner's address. One that has yet to take the set over disowns it, which costs disk reads if the lender is lost too.
