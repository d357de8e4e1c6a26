# Dropped shared page loses its copy

Found by reading the manual and journal of 0.4.0 against its promises.

**KP54, open.** A shared page that its lender drops loses its second copy too. Only private pages become orphans. It has no test yet. See [orphaned-replicas](orphaned-replicas.md).
