# A container's own file was taken for an index

**Found** by the tester of programs, as `container-file-taken-for-index`. Its mapping kept old bytes.

**Cause.** Names were compared with the path in the container.

**Fix.** The node checks that the path leads to the same file in the view of `pagelend run`, or in its own.

**Cost.** One lookup for each opening.

**Test.** `test_a_containers_own_file_under_a_named_path_is_no_index` in `test_index_versions.py` fails on 0.4.0.
