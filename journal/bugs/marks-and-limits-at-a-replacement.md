# Replacing a mapping lost its marks, or failed

Testers of shared images and of imports found these. The agent replaces a mapping when an image comes or goes, and when a file changes hands.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Locked memory could go to the disk after a write to a shared heap, and `MADV_DONTDUMP` was forgotten | The new mapping got only the old one's protection | The agent reads the marks from `smaps`, and puts them back (`Marks`) | `test_a_sharers_marks_outlast_its_image`, `file_goes_back_with_its_marks` |
| `mlockall` passed a shared heap over | It looks like a file | It leaves its images first | `test_mlockall_leaves_no_heap_in_an_image` |
| Under `ulimit -n 8`, a file that had to go back ended the job | The agent's thread could not receive its descriptor | Files go back before the program sets a limit under 16 | `file_goes_back_without_descriptors` |
| Such a process was ended, with a false message, when another job read its index | The agent took the image's missing descriptor for a request for private memory | It refuses a request whose descriptor the kernel has dropped | `test_a_process_without_room_for_a_descriptor_keeps_private_pages` |
| After `mseal`, a write to a shared heap ended the job | A sealed mapping cannot be replaced | Files go back and images are left first, and sealed memory gets no image | `test_a_sharer_that_seals_its_heap_can_write` |
| A tight `prlimit` from outside ended a sharer at its next write | The whole private copy was first made beside the image | It is made in pieces that fit the limit | `test_a_sharer_can_write_under_a_limit_from_outside` |
| A raw `MADV_FREE` on a shared heap gave EINVAL, and a write by the child of a raw `fork` ended the job | Only the program itself was searched for raw calls | No heap is shared unless the search of all code finds none. It leaves its images before a new library runs | `test_a_sharer_can_load_a_library_that_makes_raw_calls` |

Each test fails without its fix.

**Cost.** If a program has locked the range, or has ever given `MADV_DONTDUMP` or `MADV_DONTFORK`, each hold reads `smaps`, which is slow in a large process.
At first each replacement did, and a tester's job with 2,000 mappings of one file was ended because its writer had to wait too long (`test_one_look_at_the_marks_serves_a_whole_hold`).
Files that go back early are outside the job's limit from then on. Each `dlopen` takes a heap out of its images, until its misses bring it back.

**Still open.** Another process can lower a limit unseen. That of descriptors ends a job whose file must go back. That of addresses or data ends a sharer at its next write if it leaves
less than 8 KiB, since the kernel then makes no mapping, not even in the place of another. The last case of `test_a_sharer_can_write_under_a_limit_from_outside` is expected to fail.

| Option | Why not |
|---|---|
| Keep spare addresses for all that is shared | The process would count twice against any such limit, and its `malloc` would fail instead. |
| Have the node raise the limit for a moment | It takes `CAP_SYS_RESOURCE`, and a job could keep the higher limit by forking then. |

**KE49, fixed.** A tight limit of descriptors from outside ended a job whose file had to go back for a writer. [No file does that any more](../decisions/only-indexes-are-paged.md).
