# Reads of an index, in 0.4.0

[Later runs](../../decisions/serving-threads.md#figures) are slower.

`bench/run micro index-reads` reads an index of 1 GiB on one of nine nodes of 512 MiB, under the test conditions: the disk gives 200 MB/s, and the link 1,250.
These are the ranges of three runs on 32 quiet cores of an AMD EPYC, in MB/s.

| Reads | In a job | Through a mount |
|---|---|---|
| Cold, of 1 MiB | 199 to 200 | 199 |
| Warm, of 1 MiB | 1,186 to 1,224 | 954 to 1,072 |
| The same by 8 threads | 1,148 to 1,167 | 849 to 994 |
| Warm, of 64 KiB | 1,214 to 1,225 | 747 to 804 |
| Warm, of 4 KiB | 607 to 702 | 121 to 136 |
