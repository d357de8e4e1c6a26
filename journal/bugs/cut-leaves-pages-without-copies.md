# A short cut leaves pages without second copies

**Fixed.** Found by the tester of the record. It breaks C3.

**How it showed.** Six racks, with 40% to 55% of their memory in use, are cut apart for 3 s. One is lost about 10 s after the cut has healed. In 7 runs of 7, 19% to 36% of its pages were read from disk. Without the cut that was at most 5%, in four runs. It was none in one run that waited for 45 s.

**Cause,** by reading. A lender ends a mirror that it cannot reach, and its one `EndMirror` is lost in the cut. The mirror keeps those copies for `kKeptFor`, which is 30 s, and they leave too little room for new ones. In one run, 264 MiB of hosted pages had 414 MiB of second copies.

**Fix.** A mirror asks a silent lender each second, and that repeats the end: see [comparing-copies](../decisions/comparing-copies.md).

**Test.** `SecondCopiesAreMadeAgainAfterACut`. It runs on the simulator's clock, since the bug ends by itself after 30 s, and a busy machine's late answers cost disk reads too. On real nodes, 0% to 2% came from disk in four runs, and 32% and 50% in two without the fix. In the simulator it is under 0.1%, and 4% and 8% if the end is not repeated.
