# Dead nodes pages keep copies out

Found by reading the manual and journal of 0.4.0 against its promises.

**KP58, open.** A dead node's pages keep second copies out for an hour. Try letting lapsed pages give way to copies. It has no test yet. See [lapsed-leases](lapsed-leases.md).
