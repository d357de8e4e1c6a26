# Scouts sometimes fetch nothing from a quick disk (open)

`test_works_from_the_disk_too` wants scouts to fetch a quarter of the misses, with `--lend off` and no delay on the disk. At 6e9cafdb, six at a time, 3 runs of 12 fetched under 6%, and took twice as long. The answers were right.
At 6105ba18, before scouts read in place, twelve at a time, eleven runs passed and the twelfth's result was not read.

The cause is not known. One suspect: a scout that is not yet trusted only guesses, a guess reads the disk only while that counts as quick, and so the scout may never earn its trust.

The test still checks the answer, and counts too few pages as an expected failure.
