# Cached attributes hide a change

Found by reading the manual and journal of 0.4.0 against its promises.

**KW10, open.** In 0.4.0: An open index gives old content after another machine's change, until cached attributes expire. No round changes a file on a server. Expected to fail: `test_an_open_index_changes_on_its_server`. See [one-version-for-each-opening](one-version-for-each-opening.md).
