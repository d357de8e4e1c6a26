# First read is believed

Found by reading the manual and journal of 0.4.0 against its promises.

**KW8, open.** In 0.4.0: Wrong bits in a server's first read of an unsealed index reach every node. A server's page is read once. Try reading it twice. Expected to fail: `test_a_server_gives_wrong_bytes_once`. See [one-version-for-each-opening](one-version-for-each-opening.md).
