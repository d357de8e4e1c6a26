# Closing a volume stalls node

Found by reading the manual and journal of 0.4.0 against its promises.

**KP13, open.** Deleting or closing a large volume holds the loop: 69 ms at 256 GiB. All tables go in one turn. It has no test yet. See [second-review](second-review.md), [bug-volume-tables-pass-limit](bug-volume-tables-pass-limit.md).
