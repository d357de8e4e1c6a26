# A child without an agent could lose its evicted pages

Found by the review of 0.2.0.

The untouched blocks of a large mapping are watched while the process's memory is still the kernel's. They stay on record until paging has
wholly begun, although some may be paged, touched and evicted before that. A child that was forked in between inherited the record. If it had no agent after
500 ms, the node stopped watching all those blocks, and the kernel would have given zeros for their evicted pages. We found this by reading, and
have not seen a job meet it.

The blocks that have an area now stay watched. `UntouchedBlocks.StayWatchedWhereTheyHaveComeToBePaged` fails without that. It costs nothing.
