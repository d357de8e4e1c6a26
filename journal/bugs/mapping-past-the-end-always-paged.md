# A mapping past its file's end was paged although it fitted

## How it showed

A tester of common clients had six workers read an LMDB database of 80 MiB on an idle node of 256 MiB. That took 17 s in a job, and under 0.6 s plain.

## Cause

LMDB maps far more than its file has. The agent never let such a mapping stay with the kernel, since it maps the tail anew by the node's descriptor, so that both parts
join again when the file goes back. Without images each worker then had a copy of its own, and six did not fit.

## Fix

The part that the file has is offered like any other mapping. If it stays, the tail keeps the program's descriptor, so a later take-over parts the two for good. The agent
notes that, and moves them in pieces at an `mremap`, as it already did for a program with record locks. The workers now take 0.3 s, and no fault.

`test_a_mapping_past_its_end_fits_too_and_shows_its_growth` fails without the fix. Some tests had used such a mapping to have a small file paged.
They now map it while a sparse file takes up the node's room.

## Cost

Each later `mremap` of that process takes one more system call.
