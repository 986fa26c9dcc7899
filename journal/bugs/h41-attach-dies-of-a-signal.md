# H41: an `attach` that must make way at once dies of the signal

**How it shows.** Of 60 launchers that attached in quick succession, some ended so. That breaks P41.

**Cause.** The next launcher signals whoever has the lock, which is taken long before `Launch::run_with` installs the handler.

**Fix.** From before it takes the lock, a process exits with 75 at that signal, until its session heeds it. A second such signal, or a slow leaving, gives 75 too, where it gave 138.

**Test.** `tests/bugs/process/two-attaches-at-once.py`.

**Attacked** by reading, and by running its script on a crowded host. Nothing was found.
