# Dropped shared page loses its copy

Found by reading the manual and journal of 0.4.0 against its promises.

**KP54, fixed.** A shared page that its lender dropped lost its second copy too, since only private pages became orphans. Now the whole run does, and its mirror becomes its holder if it has free memory. A run that gives way for its age still goes with its copy. The test is `LostNews.ANewReaderFindsTheRunsThatAHolderHasDropped`. See [comparing-copies](../decisions/comparing-copies.md).
