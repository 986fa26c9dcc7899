# H41: an `attach` that must make way at once dies of the signal

**How it shows.** Of 60 launchers that attached in quick succession, some ended so. That breaks P41.

**Cause.** The next launcher signals whoever has the lock, which is taken long before `Launch::run_with` installs the handler.

**Open.** No fix has been tried. Block the signal before taking the lock.

**Test.** `tests/bugs/process/two-attaches-at-once.py` is expected to fail.
