# An imported heap changed with its file

It never reached a release. It was found by reading, and then shown by `test_the_heap_keeps_what_it_read_of_a_named_index_that_changes_unseen`.

A slot was compared with the cluster's copy once, and trusted from then on. That holds for a sealed index, whose name is its content. A named one is known by its
times. The test changes a server's file through a shared mapping, which moves no time, and restarts the lenders. The cluster loaded the new bytes under the old name,
and a job that had finished its `read` long before found them in its heap. A server that once returns wrong bytes would have done the same.

| Fix | Verdict |
|---|---|
| Import only sealed files | Named indexes would be lent once for each job. |
| Keep the first read's checksums while the import lasts | Another node may do the loading. |
| Check the slot's MAC at each fetch | Chosen. The MAC was kept already. A page that fails comes from the job's own store, and is then the job's own. |

A line cannot be checked against a page's MAC. So an import gives no lines if its file has no seal and lies where a writer can hide. What that costs has not been measured.
A MAC for each line would bring them back.

## A twin's slot was suggested again

This one was not seen to happen. After a fork, an eviction may reuse the slot of a page's twin, and the imports heard of that as of a new slot. A slot that
had been the job's own could so become shared while `Recall` was fetching it. That fetch then ended as `superseded`, which `Recall` takes for the slot's death, and
the Scratch would have written an unfilled frame in its place. Imports now hear only of new slots, which have no fetch under way. The paging simulator checks that.
