# A job counts copies that are gone

Found by draining all lenders of a paused node, before 0.6.0.

**Open.** After the node went on, it showed nothing lent and no lender hosted anything, but its job had 16 MiB under LENT. In a second run, 2.1 MiB fell to 1.5 MiB in 4 s, as the job read its pages. The jobs' bytes were right.
`pagelend_user_borrowed_bytes` adds up the same figure.

The node counts by `LentCopies::count_held`. A job counts by `count_claimed`, which also has the copies at lost lenders and those that only a mirror may have. It has no test yet.
