# `status` leaves out indexes beyond 24, and offers their pinned memory as licences

**Fixed in part.** Nodes now report the pinned total of the sets that they leave out, so the licences are right. `status` lists only indexes whose sums are whole, and says that there are more. `test_status_is_true_beside_sixty_pinned_files` fails without that.

**Open:** the list still ends at 24. A longer one needs a survey of several messages a node.

**How it showed.** The tester of the operator's tools pinned a folder of 60 files. `status` listed 28 and did not say so, and showed two of them as 0% in memory. `status --licences` gave 92 MB, with 64 MiB free and all else pinned. So Slurm can start borrowers for which there is no memory. With 20 files, all are listed.

**Cause.** `shared_status` reports a node's 24 largest sets, so that they fit one message. Nodes choose different ones, and the reader adds up what it gets. `licensable_bytes` takes the pinned memory from that list.

**Test.** `test_status_lists_sixty_pinned_files` in `tests/system/files/test_pins_and_their_status.py`.
