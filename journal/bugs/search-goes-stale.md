# The search for raw calls missed a swapped plugin, and generated code

No thread is stopped any more, and a raw unmap that meets a replacement [ends the job](../decisions/decide-in-mmap.md). This is how it was up to 0.3.0.

**How it showed.** A tester of the options swapped a plugin for one of the same size that made raw calls. The process went on sharing its heap, so a raw `MADV_FREE` failed and a raw fork's child ended the job.
Nor were its [threads stopped](holds-of-threads.md) when a mapped file went back, which needs no option.

**Cause.** The node knew searched code by its addresses alone, and looked only at code from files.

**Fix.** The agent counts each load of code from a file, by the loader or by `mmap`, and then waits at the gate. The node searches again if that count has changed, and looks at it once more after it has closed the gate.
So code that is loaded during a hold cannot run before that ends.

Generated code can change at any time, so no search of it would last. A process that has executable memory of its own therefore shares no heap.

**Tests.** `test_a_plugin_in_anothers_place_is_searched` and `test_a_sharer_can_generate_code_that_makes_a_raw_call`. Each failed without the fix.

**Cost.** One more search after such a load, even if the mappings look the same. With `--images on`, a program with a just-in-time compiler keeps a private heap.

**Still open.** Generated code gets no thread stopped. That would cut calls short in every Java and JavaScript job, for the sake of a race that takes a generated raw call on the very mapping that is being replaced.
`test_generated_code_waits_while_its_mapping_is_replaced` holds the agent at that instant, finds the file's bytes in place of fresh zeros, and is expected to fail.

**Searching generated code at each hold was built, and not kept.** The node read the present pages of all anonymous executable memory, and stopped the threads if it found a raw memory call. That test then passed 3 runs of 3. Four runtimes
were held once each, after 7 s of work on a crowded machine:

| Runtime | Searched | Took | Verdict |
|---|---|---|---|
| Java 17, twice | 12 to 13 MB | 52 to 56 ms | Two finds each time, so its threads would be stopped. Whether they were data or calls was not looked into. |
| Java 25, twice | 10 to 11 MB | 228 to 246 ms | None |
| Node.js | 0.9 MB | 14 ms | None |
| PyPy | 0.05 MB | 2 ms | None |

So ordinary Java jobs would have got the [faults of a stop](holds-of-threads.md#what-is-left), and been ended under a debugger. Nor would it have closed the race: the node cannot read evicted code that way, and a store can make a new call just after the search.
Only stopping the threads of every process with such memory would.
