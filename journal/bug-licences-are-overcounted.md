# Licences are overcounted

Found by reading the manual and journal of 0.4.0 against its promises.

**KP74, open.** Jobs on one index each take licences for it. `--borrow` carries over to later components. The filter knows only the request. It has no test yet. See [scheduler](scheduler.md).
