# Tags for lines

**Result.** Every lent page carries a tag for each of its 32 lines, which costs 3% of lenders' memory and of each push.

## Problem

A line of 256 bytes must be checked by itself, and lenders have no key. So each line needs a tag that is made when its page is pushed.

## Options

| Option | For | Against |
|---|---|---|
| Encrypt each line as a message of its own | The plainest | Every whole page would take 32 calls of the cipher to fetch, and 512 more bytes |
| Tags only for sealed files | Private pages cost nothing more | A table that is read into the heap, unsealed, is pushed before anyone knows that it will be probed |
| **Tags for every lent page, beside its own** | One format, and lines work on any memory | 3% of lenders' memory and of each push |

Only the last was built. A throw-away loop on an AMD EPYC gave 502 ns to encrypt a page, 1,013 ns with its 32 tags, and 69 ns to
check and decrypt a line.

GCM's nonce is full with a page's index and version, so GMAC has no room for a line's number. The 32 hashes are masked by one
stream under the page's nonce instead, which is also one call of the cipher for all of them.

The tags are far more than the 0.5% that tables may take, so the ledger counts them: a lender hosts 32 pages in the room of 33.

A lender keeps a page's age in a linked list, and moving it there costs more cache misses than serving a line. So one line in 32
counts as a use of its page.
