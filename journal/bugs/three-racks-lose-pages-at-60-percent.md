# Three racks lose pages at 60 percent

**Open.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** With three racks and 60% of idle memory in use, a rack's loss costs over half of its pages a disk read.

Owners prefer their own rack, so its lenders fill to the brim, and have no room for stripes. All stripes then lie in two racks, are at most two pages wide, and do not fit. A lender that finds no room in the other rack takes mirrors in its own.

Stripes should hide a rack's loss up to 80% in use. In the control about 40% is in use.

**Cause,** from reading the code of 0.4.0: src/core/epochs/budget.cc:119 fills the own rack with no regard for stripes; src/core/replicas/replicator.cc:186 takes three racks for enough, though a stripe has no page of its mirror's rack and so costs half as much again, not a quarter; line 260 falls back on the own rack. **A possible fix,** not yet tried: stop preferring a rack's lenders once they are fuller than the cluster by some margin, and give the true limit for few racks in the documents.

Even placement would help only up to a point. With *r* racks a stripe has at most *r* − 1 pages, so pages and stripes fit only up to (*r* − 1)/*r* of the memory: 67% for three racks, and 75% for four. The case uses 64%. [Comparing copies](../decisions/comparing-copies.md) changed nothing there: 20 of 31 MiB came from disk.

**Test.** `tests/bugs/cluster/three-racks-lose-pages-at-60-percent.py` is expected to fail.
