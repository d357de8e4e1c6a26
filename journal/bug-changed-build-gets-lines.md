# Changed build gets lines

Found by reading the manual and journal of 0.4.0 against its promises.

**KW21, open.** By default, so does a changed kraken2, bwa or minimap2, or a foreign library with a usual name. Known by name and texts. Digests would be exact. Expected to fail: `test_a_library_with_a_usual_name_finds_the_code_as_it_was`. See [listed-programs](listed-programs.md).
