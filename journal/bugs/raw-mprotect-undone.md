# Eviction undid a raw `mprotect`

**No call is undone any more.** A read-only page leaves only if the node's search has found no raw `mprotect` in the program or any library, and no code has been generated.
That search decodes the code, and counts a call whose number it cannot see. A `dlopen` waits for the eviction that is under way. The node no longer insists, and a hook that takes access away frees only its own range.
`test_a_librarys_raw_mprotect_is_not_undone` holds it.

**What is open instead:** such a process is ended if read-only pages fill half of its job's memory, as `test_a_raw_program_outgrows_its_node_with_a_read_only_table` shows. So is one with a large executable heap, as in the scenario `table_of_code`. Release 0.5.0 ran both.
Each program also waits for one search as it is attached. Later ones run behind it. A child that is forked meanwhile has no result, and neither has a process whose daemon dies, so the node also searches when a process's evictions are fruitless. The rest is the history.

**How it showed.** The review of 0.2.0 made read-only pages writable by a `syscall` instruction just as they left, and then got SIGSEGV.

**Cause.** The kernel moves only writable pages, so the agent makes read-only ones writable for a moment and then restores what it had looked up. No event tells of a change in between.

**Fix.** The search for raw calls in a program's file also looks for `mprotect`. In such a program read-only pages stay, until what cannot leave crowds the job and two rounds of evictions
have freed nothing. The node then insists for good, since the job would otherwise be ended.

**Tests.** The scenarios `raw_mprotect_races_eviction` and `raw_program_outgrows_its_node_with_a_read_only_table`.

**Cost.** Such a program has less room for its other pages, and pauses for about two seconds before the node insists.

**Failed.** Insisting after two fruitless rounds of any kind. A small program's own `MADV_PAGEOUT` brings those about. And at first they stayed even as the hook was about to take
their access, which a tester found to end jobs. They now leave then: see `raw_program_hides_a_read_only_table`.

**Still open.** The race is as before once the node insists, and for a raw call in a library, which `test_a_librarys_raw_mprotect_is_not_undone` shows.
[No way to close it](../decisions/pins.md) has been found.

**Also open.** A tester found that the guard is lifted for all read-only pages while another thread takes the access from a large range, and that the search misses a call whose number
the compiler has put in another register.

**KH18, open.** Eviction undoes a raw `mprotect`, and a lawful write gets SIGSEGV. No event tells of it. No way was found but to keep such pages. Expected to fail: `test_a_librarys_raw_mprotect_is_not_undone`. See [pins](../decisions/pins.md).
