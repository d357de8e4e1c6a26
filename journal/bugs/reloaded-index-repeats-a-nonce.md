# An unsealed index may be encrypted twice under one nonce

The fixer of heaps found `reloaded-index-repeats-a-nonce` by reading.

An unsealed index's key follows from the file's identity, and a page's nonce from its number. If a page is loaded again with other bytes, after damage or a change that moved no time,
both contents are encrypted under the same key and nonce. Whoever sees both ciphertexts can then learn their difference, and forge pages under that key.

**Fix.** Such sets use `UnsealedCipher`. Each line is masked by a stream that follows from its place, and then passes through AES block by block. A tag is a GMAC of the ciphertext that passes through AES too.
So two contents of a page show only which 16-byte blocks differ. The construction has had no outside review.

A nonce made from the content, as in GCM-SIV, lost: a line is fetched without its page's tag, and would not have it.

**Cost.** About two more passes over each such page, which have not been timed. These sets have other names than under 0.4.0, so a mixed cluster keeps two copies.

**Test.** `OtherContentsOfAPageHelpNoForger` in `unsealed_cipher_test.cc` forges a page under the old cipher, and fails to under this one. Nothing has shown the repeat on a running cluster.
