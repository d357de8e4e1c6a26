# Up to 64 redirected loads

**Result.** A process may have 64 redirected loads in place of 32, which made bwa 4% quicker.

bwa's misses lie in 54 instructions, and a process could have 32 redirected. In a prototype the rest cost 38,000 page faults, against 373 with all 54. So the limit is now 64, in the window and in what scouts are told.

`bench/run large-job bwa` with lines and scouts, alternated on 32 quiet cores. It takes 3.6 s in RAM.

| Loads | Seconds | Waits, thousands |
|---|---|---|
| 32 | 31.0, 30.4, 34.2 | 582, 576, 673 |
| 64 | 30.1, 28.1, 29.8 | 593, not kept, 587 |

That is 4% in the median, and less than the faults had suggested. The waits stay: each of bwa's look-ups depends on the last, and a line takes nearly as long as a page.
Only scouts that work on other reads can overlap those. `probes_by_64_loads` in `test_lines.py` waits until all 64 are redirected.
