# Own userfaultfd is refused

Found by reading the manual and journal of 0.4.0 against its promises.

**KE45, open.** A program's own userfaultfd gets EBUSY on paged memory, and `remap_file_pages` fails. A range has one userfaultfd. Expected to fail: `test_a_script[watches_its_heap_by_a_userfaultfd]`.
