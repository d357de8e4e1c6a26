# A private index ignored root's seal

**Found** by the tester of indexes, as `private-index-ignores-roots-seal`. Its owner read a damaged page.

**Cause.** The agent took a seal that it could not open for none.

**Fix.** It asks the node after EACCES too, and the node says which seal counts.

**Cost.** None that was measured.

**Test.** `test_damage_is_found_in_a_file_that_is` in `test_index_versions.py` fails on 0.4.0.
