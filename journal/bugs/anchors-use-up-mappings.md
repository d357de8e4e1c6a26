# Anchors used up a program's mappings

Found by the review of 0.2.0.

**How it showed.** A program that mapped 60,000 parts of one file got ENOMEM at about the 57,300th.

**Cause.** Each of the first 8,192 had an anchor, which was a mapping of its own.

**Fix.** An anchor maps its file at the offset that suits its place among the anchors. The kernel then merges neighbours exactly if they
are of the same open file, which the agent could not tell by itself.

**Test.** `test_many_mappings_of_one_open_file_take_few_more_of_the_kernels`.

**What is left.** A program that opens a file anew for each mapping still has up to 8,192 mappings fewer than `vm.max_map_count`.

**KE48, open.** A program that opens a file anew for each mapping gets ENOMEM up to 8,192 mappings early. Each open file has an anchor. Expected to fail: `test_a_script[opens_a_file_anew_for_each_mapping]`.
