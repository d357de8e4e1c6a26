# Jobs end stalls node

Found by reading the manual and journal of 0.4.0 against its promises.

**KP9, open.** A large job's end holds up the daemon for 80 ms, and lenders for up to 92 ms. Probably a heap freed in one turn. Slices are untried. It has no test yet. See [daemons-cpu](daemons-cpu.md).
