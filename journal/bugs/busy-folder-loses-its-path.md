# In a mount, a replaced folder loses its path if its old name has readers

**`busy-folder-loses-its-path`, fixed.** Found by the tester of [the fix of `getcwd`](mount-gives-a-wrong-working-folder.md).

**How it showed.** Twelve programs kept looking `live` up while it was replaced. After 1 to 12% of the replacements, `getcwd` in the old folder kept giving ENOENT, on Linux 6.12 and 7.3.

**Cause.** A reader who is told that `live` is another folder drops the cached name when it next runs. The mount may have moved that to the new name by then.

**Fix.** The mount repeats its look-ups six times in 22 s. If a reader stalls for longer, the path returns with the next use of the new name.

**Test.** `test_readers_of_the_old_name_take_nobodys_path_away`.
