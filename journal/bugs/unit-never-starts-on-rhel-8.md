# The unit could not start a node on RHEL 8

Found by the reviewer of what the code assumes: `unit-never-starts-on-rhel-8`. The node looked for its key at `/key`.

**Cause.** systemd 239 has no `LoadCredential=`.

**Fix.** The unit names no key. The daemon is root, and reads `key_file` as `reload` always did. No RHEL was booted.

**Test.** `test_the_units_use_no_credentials`.
