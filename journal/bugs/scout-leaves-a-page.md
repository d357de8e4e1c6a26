# A scout left a page in a new mapping, which was then never evicted

**How it showed.** With scouts on, a test that maps a range anew, fills it and waits for it to leave spun for ever in about one run of ten. It did so in none of 130 without scouts.
The bytes were right. 0.3.0 has it too.

**Cause.** A scout asks the pagemap whether a page is present, and then reads it. If `mmap` replaces the mapping between the two, the read comes before the node
watches the new one, and the kernel maps the zero page there. That is no rare order, since all three queue for the same lock. The program's write then causes no
fault. When the other half faults, the node cannot fill the page whole, and takes it for one that a discard is about to empty. Such a page is never resident in its tables.

Paged files, images and imports were already proof against such a half: the agent empties or rereads it.

**Fix.** The node remembers a process's last 32 mappings until anything in them is discarded, moved or unmapped. There, a half that is present already is taken on with its page.

| Option that lost | Why |
|---|---|
| Read without faulting | Neither `/proc/PID/mem` nor `process_vm_readv` can, and the first ignores `PROT_NONE`. |
| The agent discards each new mapping once it is watched | A second round trip for each `mmap`, and it would undo another thread's write after `MAP_FIXED`. |
| The node searches each new mapping, as when it adopts memory | It reads the pagemap of all of it. A late find could also meet an import, and keep zeros in place of the file's bytes. |
| The scout reports what it may have done | The report may come after a discard has been heard, and then names a page that is about to go. |

**What is left.** A half stays until its mapping goes if its neighbour is never touched, or only after a discard or 32 more mappings. That is one small page for each scout and mapping. By the kernel's source it
may be a huge one where transparent huge pages are `always`. It is charged as memory outside the pager.

**Test.** `mapping_is_read_before_it_is_watched` does the scout's read itself. `test_failed_calls.py` runs with scouts again. The scenario that showed it hung in 4 of 50 runs before, and in none of 50 after.

## A page that no fault tells of

The same scenario still hung in about one run of 400. The guess was that scouts had left both halves of a page, but a late read leaves only one. A process that read one half without pause then showed that the mapping's last half is enough: 2 runs of 3 hung, and none of 18 with other halves.
With both halves of the first or second page, all 6 hung. Why the fix above misses the last half was not found out.

**Fix.** `MADV_PAGEOUT` has the node search those fresh mappings in its range, up to 256 MB each, so whatever was left there goes at a later request. That is safe, since a discard ends both the freshness and the search, and imports no longer put anything in place of a read. None of 15 such runs hangs.
A program that never asks keeps the page, as before. Nothing prevents the late read itself.

**Test.** `mapping_is_read_early_and_never_faults`.

**KP81, open.** A scout's late read leaves a page of zeros in a new mapping, which stays resident. Nothing prevents the read. It may be a huge page. Expected to fail: `test_a_rare_program[has_a_new_mapping_read_as_by_a_scout]`, which makes the scout's read itself.
