# Ending handler goes on

Found by reading the manual and journal of 0.4.0 against its promises.

**KW22, open.** An `ends_on` handler that goes on with the work computes wrong values. Rolling the thread out of its stub was not built. It has no test yet. An attempt did not show it: An `ends_on` handler that ran the redirected load itself and returned was signalled every 50 microseconds for 2 s, and no value was wrong; one that jumps back was not tried.
