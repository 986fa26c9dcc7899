# L431: a job that was stopped amid a replay waited 10 s for nothing

**How it showed.** A child's guard stopped a rank that had a file open for writing. The launcher waited 10 s, and said that files "may lack their last writes".

**Cause.** After an abort it [asks each writer how far it has come](l3-closed-files-cut-short.md). A rank answers only once it has caught up, which this one never would.

**Fix.** It does not wait for a rank whose end it has, since all of that rank's writes come before it.

**Test.** `tests/bugs/process/abort-amid-replay-waits.py`.

**Cost.** None. It still waits, and warns, for another rank that is replaying.
