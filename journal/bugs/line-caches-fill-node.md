# Line caches fill node

**Fixed.** Found by the tester of scouts and lines. Runs that showed it: 2 of 2, control 0 of 1.

**How it showed.** With `--lines always`, the caches of lines of some jobs take all of a node's memory, and its jobs all but hang.

What happens: 22 small jobs update tables at random on one node of 48 MB. Each gets a cache of a 24th of the whole node, and 2.2 times that for its stores. Together they leave no room for a page, and the node admits about ten a second. Jobs of 12 s have not ended after a minute.

What should: the jobs are slow, but each ends. The control has `--lines off`.

**Cause,** from reading the code of 0.4.0: lines_for (src/ahead/lines/process_lines.cc:31-35) takes the job's limit, which is the node's memory unless the job has its own. The charge is fixed (`charge`, add_fixed), and nothing bounds the sum over jobs or takes a cache back.

**Fix.** All caches and their edits get at most a third of the node, counted from before they are charged. A new cache takes at most a quarter of what is left. A process for which nothing is left takes ordinary faults, and its report says why.

**Cost.** From about the fourth job with lines on a node, a cache is smaller until its lines start anew.

**Test.** `test_caches_get_smaller_before_they_fill_their_node` failed before. The reproducer is `line-caches-fill-node`.
