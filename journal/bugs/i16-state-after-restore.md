# I16: state after restore

**Who found it.** Independent testing of the core, at 36260a08.

**How it showed.** A restore or move loses `MADV_WIPEONFORK`. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. An image has no settings of `madvise`.

**Open.** `tests/bugs/process/restore-loses-wipe-on-fork.py` shows it. No fix has been tried. Only `/proc/self/smaps` has the advice, and reading that walks all page tables.
