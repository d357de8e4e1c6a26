# Runners code is uncharged

Found by reading the manual and journal of 0.4.0 against its promises.

**KP24, open.** Runners' code is uncharged, and put a node of 64 MB 6% to 16% over. 5c6bc86d took the charge away. Share the code among runners. It has no test yet. See [cheaper-scouts](cheaper-scouts.md).
