# Forked workers that only read are paged, although they fit

**Open.** Found by a tester of 0.4.0. Workers that only read their parent's data, and fit their node with a third to spare, are paged all the same.
An R pool took 15 times its plain time, and 100 Python workers 3 times. The cause has not been traced, and it has no test yet.
