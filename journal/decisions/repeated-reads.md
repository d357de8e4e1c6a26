# A range that is read often comes from the page cache

**Result.** A small range that the node has given twice is read from the page cache afterwards, and checked by its digest. SQLite's look-ups went from 20 s to 4.

## The problem

Once reads of an index came from the cluster, nothing on the node cached them. SQLite making 100,000 look-ups in a sealed file of 20 MB took ten times as long as a plain run, and its node sent it 373 MB.

## Options

| Option | Why not |
|---|---|
| A cache in the daemon | It takes the node's memory, and each read still makes a round trip. |
| Leave a file to the kernel after many short seeks | Scattered reads of a large index would all go to its server, and unchecked. |
| **Remember the digests of ranges that the node has given twice** | Chosen, and the only one built. A third read goes to the file, and counts if it has that digest. Otherwise the node is asked, as before. |

The table has 65,536 entries of 8 bytes, so it covers about 256 MB of 4 KiB pages. Scattered reads of a much larger index seldom find their entry, and stay with the cluster.
The cost is that each node's page cache reads those ranges from the server once. Reads whose bounds differ each time gain nothing.

## Figures

On a busy machine, with three nodes of 256 MiB under the test conditions, and a cold file. The kernel's own reads do not pay for the simulated disk.

| | Seconds | From the node |
|---|---|---|
| Plain, four runs | 1.4 to 1.8 | |
| Before, one run | 19.6 | 373 MB |
| After, three runs | 4.1 to 4.6 | 41 to 43 MB |
