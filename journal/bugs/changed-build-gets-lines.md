# Changed build gets lines

**Fixed:** [builds are known by their digests](../decisions/listed-digests.md). Tests: `test_a_changed_build_gets_none` and `test_a_preload_finds_the_code_as_it_was`. The rest is of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW21, open.** By default, so does a changed kraken2, bwa or minimap2, or a foreign library with a usual name. Known by name and texts. Digests would be exact. Expected to fail: `test_a_library_with_a_usual_name_finds_the_code_as_it_was`. See [listed-programs](../decisions/listed-programs.md).

**Why it stays.** Whether code reads other code cannot be decided from its bytes, so only digests of known builds would be exact. The programs are commonly built from source, and each update of the C library has another digest, so that would turn the default lines off for most users.

**A built attempt** required a usual `SONAME` too. The test passed, but the same library found the jumps again once it was linked with `-soname libz-ng.so.2`. So the check stops only a file that was renamed, and was taken out.
