# L320: a set that waited for a filter was taken amid a command

**How it showed.** A rank opened a filter, and ran one long command ten seconds later. A set was taken amid it, with the warning that commands overlap, and `restart` needed `--force`.

**Cause.** After 30 s a set waited only for the commands that ran as its delay began. Since [M24](m24-filters-run-late.md) a delay can begin with none.

**Fix.** It waits for the first commands since the last pause (`launcher/src/archivist.rs`).

**Test.** The unit test there, since the case takes 40 s.

**Cost.** None.

**Attacked** by reading. The unit test fails without the fix.
