# Choosing victims by sweeping regions

## Problem

Each page that arrives needs an eviction, and shards want 200,000 a second from one process. Each run of victims interrupts every core that the process is using.
The [queues of single pages](replacement.md) gave runs of 4.5 for even reads at twice the memory, and 1.0 to 1.6 for skewed ones.
