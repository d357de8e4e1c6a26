# Failed unmap leaves memory uncounted

Found by reading the manual and journal of 0.4.0 against its promises.

**KP22, open.** A failed raw `munmap` leaves memory uncounted: paging seeds 4002878, 4007269, 4008356 and 4009759. The seeds are of c72f189. The last was not run on to its end. It has no test yet. An attempt did not show it: All four seeds now hold every promise, but they need not play as they did.
