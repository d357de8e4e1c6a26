# Cancelled job leaves a child

Found by reading the manual and journal of 0.4.0 against its promises.

**KP76, open.** With `proctrack/linuxproc`, a job that is cancelled as it starts leaves a child running (3 of 84). `run` probably passes the signal on late. It has no test yet. See [scheduler](scheduler.md).
