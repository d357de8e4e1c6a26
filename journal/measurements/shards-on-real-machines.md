# Shards on real machines

## The questions

On one machine, dozens of overflowing jobs only wait for cores, no packet is cut into pieces, and a cut is simulated. These need many machines.

1. Do shards keep their rate and the 50 ms across a real network at MTU 1500, with loss, when many owners share lenders and one rack is cut off? 48 machines of 4 cores make twelve racks.
2. [The last run of a fleet](at-size.md) left 26 jobs unfinished and 2,739 faults over 50 ms. Does either recur on the same machines, with 1,200 daemons and as many jobs for each core?
3. [A burst on 500 machines](where-the-time-goes.md#on-500-machines-before-shards) had one mapped kraken2 that may have hung. Does that recur, and where does the time go now? It gets as many machines of 2 cores as the rest of 200 core-hours pays for.
4. One minimap2 of that fleet stood still until its daemon was replaced, and one machine runs too few jobs a minute to see that again. What does such a job wait for? 32 machines run mostly minimap2 until one stands.
