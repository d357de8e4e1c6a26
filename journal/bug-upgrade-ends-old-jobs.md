# Upgrade ends old jobs

Found by reading the manual and journal of 0.4.0 against its promises.

**KE13, open.** The upgrade to 0.4.0 ends running jobs of 0.3.0 and 0.2.0. The code for older agents was deleted. It has no test yet.
