# A forking job held one page more than its cap (open)

**How it shows.** The check of the promises found `peak_resident_bytes` 8 KiB above `limit_bytes` in 2 of 237 jobs, both of which forked. An earlier run had two pages once. No excess explained it.

**Cause.** Not traced. By reading, `Residency::adopt` and `charge_inherited` charge pages that are already in memory without asking for room. No fix has been tried, and no test brings it about.
