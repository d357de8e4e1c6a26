# Dead nodes pages keep copies out

Found by reading the manual and journal of 0.4.0 against its promises.

**KP58, fixed.** A dead node's pages kept second copies out for an hour, since a mirror counted only free memory as room. Pages whose lease lapsed a minute ago now give way to copies that have no other room. An owner that comes back later reads those from disk. Without the minute, the copying that follows a rack's short cut would free that rack's pages. The test is `ThePagesOfAnOwnerThatIsLongGoneGiveWayToSecondCopies`. See [lapsed-leases](../decisions/lapsed-leases.md).
