# A volume's page took two frames while it came from disk

**Fixed.** Found by looking at how near the rounds of faults came to their bound on memory.

**How it showed.** While `nbdcopy` read a volume, a node of 16 MB was up to 159 pages over its limit, in 18% of the samples. In the rounds it was over for 0.1% of the time, which could fail one now and then.

**Cause.** A load held a charged frame, and the disk's reader took a second one, which it counts on being paid for.

**Fix.** A load holds only the charge. The same reads now stay 15 pages under the limit.

**Test.** `VolumeTest.APageThatComesFromDiskTakesOneFrame`.
