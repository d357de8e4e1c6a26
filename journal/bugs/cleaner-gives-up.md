# After a passing read error, a volume never gave its space back

**How it showed.** A tester of the operator's tools trimmed a volume while reads failed for 3 s. 25 MiB of data then kept 387 MiB until the node restarted.

**Cause.** Each segment was cleaned once in its life, so that a damaged page could not keep the cleaner busy. While reads failed it went through all of them.

**Fix.** Segments with a page that could not be read are tried again, after 2 s at first and every 10 minutes at last.

**Test.** `test_space_comes_back_after_reads_have_failed_for_a_while` fails without the fix.

**Cost.** A damaged page in a sparse segment is read again every 10 minutes.
