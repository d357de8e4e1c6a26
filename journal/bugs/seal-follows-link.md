# Root's `seal FOLDER` followed a link that was planted meanwhile

Found by the review of 0.2.0.

The command lists a folder first, and opened each file by name minutes later. If the folder's owner had made that name a link by then,
root read the target and put a seal beside it.

Links are now resolved once, in the arguments. The sealer walks each path with `O_NOFOLLOW`, and opens the file and makes its seal
through the one descriptor of their folder. It does not use `openat2`, since files are also sealed on servers with older kernels.

`ALinkThatIsPutOnTheWayAfterAFileWasFoundIsNotFollowed` fails without the fix. There is no cost.

**That fix made `seal ""` seal the working folder,** as a tester of the operator's tools found: a name that does not resolve was appended to that folder's path.
An empty word is now refused. `test_seal_takes_no_empty_word_for_the_working_folder` fails without that.
