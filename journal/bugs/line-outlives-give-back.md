# Lines outlived their mapping

The tester of scouts and lines found `line-outlives-give-back` and `new-segment-reads-freed-lines`.

**How it showed.** With lines, a thread stored to a private mapping of a file, and its next load gave the old word. A load from a segment that `shmat` had just placed gave bytes of a heap that another thread had freed.

**Cause.** The node stops lines when it reads an unmap's event. The kernel has changed the mappings before that, and only the thread that unmaps waits.

**Fix.** Whoever unmaps or replaces a range, a hook or the agent's thread, bars it from lines until the call has returned. By then the node has read the event.

| Option that lost | Why |
|---|---|
| A session in `shmat` | The loader and `io_setup` get freed addresses too, and a store can meet another thread's `MAP_FIXED`. |
| Bar a range that goes back for good | The list has 64 places, and then bars everything. |

**Cost.** Three more comparisons for each load that reads a line.

**Tests.** The scenarios `writes_to_a_mapped_file_on_many_threads` and `attaches_a_segment_where_another_thread_unmaps` of `test_lines.py`.
