# An unsealed index may be encrypted twice under one nonce

**Open, and only read from the code.** The fixer of heaps noticed it.

An unsealed index's key follows from the file's identity, and a page's nonce from its number. If a page is loaded again with other bytes, after damage or a change that moved no time,
both contents are encrypted under the same key and nonce. Whoever sees both ciphertexts can then learn their difference, and forge pages under that key.

It has not been reproduced, and has no test.
