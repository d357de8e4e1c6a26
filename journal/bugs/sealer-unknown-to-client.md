# A `sealer` whose name did not resolve failed every command

Found by reading.

**How it showed.** `pagelend run` refused the site's configuration wherever the `sealer`'s name was unknown, as in a container or while the directory service is down. The static client looked only in `/etc/passwd`.

**Cause.** Clients read the node's file to find `run_dir`, and resolved every setting in it.

**Fix.** Only `node` and `doctor` look the account up. A node still refuses to start without it, since it would otherwise stop sharing that account's seals. A number needs no look-up.

**Test.** `ConfigFile.OnlyANodeNeedsTheSealersAccount`. There is no cost.
