# New ctime ends mappers

Found by reading the manual and journal of 0.4.0 against its promises.

**KE3, open.** Renaming over, removing or `chmod` of an unsealed index ends its mappers, on a server or while no daemon runs, once they need a page from it that their node has not read before.

**Why no look can decide it.** Take a page that nobody has read. In one history the file gets `chmod`. In another that page is first written, and the mtime put back. A client sees the same status in both, and the same bytes wherever it has a checksum.
Serving the page is right in the first, and breaks I3 in the second. So the job can go on only if all of the file was hashed when it was opened, which is what a seal does.

**What could still be tried.** A reader goes on if the new version has all that it has seen. For a mapper that takes a checksum of each page and line that came from a lender, kept through restarts, and a new set for its image. It has not been built, and would break I3: after a write to an unread page, the mapping would show the new bytes.

Expected to fail: `test_a_mapper_of_a_servers_index_outlasts`.
