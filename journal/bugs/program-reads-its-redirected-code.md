# Program reads its redirected code

**Closed:** by default, and by an entry, [only listed builds get lines](../decisions/listed-digests.md). With `--lines` or a digest, this is [the user's word](../../docs/lines.md#your-word). Test: `test_an_entry_changes_no_unlisted_program_that`. The rest is of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW20, open.** With `--lines`, a program that reads its own code gets wrong bytes. A copy of that code crashes. Shown impossible for any design that patches code. Expected to fail: `test_a_program_that_reads_its_own_code_finds_it_unchanged`. See [lines-off-by-default](../decisions/lines-off-by-default.md).
