# `touch` cut a result short

**Found** by the tester of programs, as `touch-cuts-result-short-in-silence`. seqtk printed a part of its result with status 0.

**Cause.** The agent made up EIO, which programs take for the file's end.

**Fix.** The agent makes up no error. The reader goes on, or its job is ended: see [one version for each opening](../decisions/one-version-for-each-opening.md).

**Cost.** A program can no longer catch that error.

**Test.** `test_a_named_indexs_reader_goes_on_if_the_content_stays` in `test_index_versions.py` fails on 0.4.0.
