# Static program fails under swap

Found by reading the manual and journal of 0.4.0 against its promises.

**KE59, open.** A static program under kernel swap failed twice on Linux 6.12. Untraced. One passed when run again. It has no test yet.
