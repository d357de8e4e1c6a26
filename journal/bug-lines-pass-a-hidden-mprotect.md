# Lines pass a hidden mprotect

Found by reading the manual and journal of 0.4.0 against its promises.

**KW29, open.** A raw `mprotect` of generated or hidden code goes unseen, and lines still read that memory. The search reads code only as compilers write it. Expected to fail: `test_no_line_passes_a_hidden_mprotect`. See [lines](lines.md).
