# Random loss passes for a queue

**Open.** Found [on real machines](../measurements/shards-on-real-machines.md). It costs time, and no byte. It has no test.

**How it shows.** With round trips of 2 to 4 ms, a job of 32 threads keeps 55% of its rate when 0.1% of the packets are lost, and 39% at 1%. It is the same without shards. At MTU 1500 a page is six packets.

**Cause.** Losses without a queue should leave 16 pages in flight, and hold back no fault. `Congestion` sees a queue when no answer of a round is within 200 µs of its lender's shortest round trip.
On that network the quickest answer of a round was 1 ms later than that, in the median. So the queue counted as full for 95% of the time, and the bound stood at 8 pages. Faults waited for it, and some went to the disk at their deadline.

The shortest round trips are wrong too: most nodes had timed one of 8 to 120 µs. Probably an answer that comes during a turn of the loop is timed by the turn's start. One such sample stays for as long as the lender is in use.

**Tried.** A third of the jobs each allowed 200 µs, the shortest round trip, or twice that. They made 13,400, 13,400 and 12,800 reads a second, since that round trip was the wrong one.

**To try.** Time answers by the socket's stamps, or let the shortest round trip age. Then make the 200 µs grow with it.
