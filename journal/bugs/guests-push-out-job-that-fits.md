# Guests push out job that fits

Its reproducer was `guests-push-out-job-that-fits`.

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job that fits its node, and uses all its pages all the time, loses pages to other nodes' guests.

The job once outgrew its node, so it is paged. It has since shrunk to half of the node, and reads each page several times a second. The node sees faults but not hits, so after 10 s it takes those pages for idle. When another node's job makes memory short, it evicts them for the guests, and its own job faults on them. A miss makes the node wait twice as long, so a busy job loses only a few.

A job that fits should never lose a page to a guest. In the control the other job rests.

**Cause,** from reading the code of 0.4.0: src/core/epochs/idle_pages.cc:29 and :43, called from src/core/epochs/offer.cc:80, go by the time of a page's last fault.

**Fix.** Ages now find idle pages only for volumes, whose every use is seen. A job's pages go to guests only while it [sleeps](../decisions/resident-sleepers.md) and has outgrown its share.

**Cost.** A paged job that fits keeps its pages however long it sleeps, as one that was never paged does.

**Test.** `AJobsPagesAreNotIdleForBeingOld`. The tester's case had no fault in 50 s, beside 15 MiB of guests.
