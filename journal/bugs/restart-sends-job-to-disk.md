# After a restart, resident pages were read from the disk and lent

Found by reading the manual and journal of 0.4.0 against its promises. See [at-size](../measurements/at-size.md).

**KP39, fixed.** After a restart on 16 GiB, a job read its disk for a minute. A reclaim then left 19% of its speed.

**Cause.** The next daemon took every slot of the scratch file, and every page of a mapped file, for evicted. So it refilled lenders with resident pages, and never freed those copies when memory was scarce.

**Fix.** After a take-over, each address space tells its sets which pages it has. Their lent copies are listed as duplicates.

**Cost.** One more pass over the tables in a take-over.

**Test.** `test_resident_pages_are_not_refilled`. Without the fix a new lender got 64 MiB, of which 48 were resident. The run on 16 GiB was not repeated.
