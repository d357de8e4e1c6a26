# Three of the guest's tests fail on a busy machine

**Open.** A part of `make test-kernel` found it, on Linux 6.12 beside a load of 40 to 70 on 32 cores.

The scenario `direct_io` was still fetching pages when its 200 s were up: 23,211 with [stalls](../decisions/stalls.md), and 42,371 with f034b0ed, which fails too.
`one_read_larger_than_the_node` failed once, and then passed in 83 s, where f034b0ed took 64. `test_a_direct_read_larger_than_the_node[NFSv4.2]` failed once.
The messages of those two were not kept, so that they ran out of time is a guess. None has been run on an idle machine since.

**They are slow, not hung.** In [a later run](../measurements/all-rounds-and-guests.md), under a load of 80 to 190, seven tests of paging passed their 200 s. The two direct reads that had failed once passed.
To tell, five of the seven ran once more with a longer limit, and gave the right result. The tests' own limit is unchanged, so they still fail on so busy a machine.

| Test | Seconds |
|---|---|
| `direct_io` | 609 |
| `pinned_writes`. Its forms for code and under a key were not run again. | 297 |
| `every_kind_of_fork` | 208 |
| `test_several_threads_evict` | 176 |
| `memory_model` | 131 |
