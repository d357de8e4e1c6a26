# `status` showed everybody the names of indexes that they could not list

A name was public if the file and each folder above it had the bits for others. Three cases got past that, and a file's name can be a patient's.

| Case | Now |
|---|---|
| A folder of mode 0705, which sites use to keep out a group that all users are in | The group's bits count too. |
| An access list that denies a user | Any POSIX access list on the way makes the name private. |
| A container that shows a private folder under a public path, such as `/data` | The path must lead to the same file in the daemon's view. |

A name that is wrongly private costs only an id in the table. Access lists of NFSv4 [came later](seal-opens-to-a-shut-out-group.md).
