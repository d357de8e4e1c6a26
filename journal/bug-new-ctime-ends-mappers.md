# New ctime ends mappers

Found by reading the manual and journal of 0.4.0 against its promises.

**KE3, open.** In 0.4.0: Renaming over, removing or `chmod` of an unsealed index ends its mappers, on a server or after a restart. A new ctime counts as a change. Try the first reads' checksums. It has no test yet. See [bug-replacement-ends-job-after-a-look](bug-replacement-ends-job-after-a-look.md), [one-version-for-each-opening](one-version-for-each-opening.md).
