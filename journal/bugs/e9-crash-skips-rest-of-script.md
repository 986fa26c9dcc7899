# E9: a crash skipped the rest of the script

- **Found by** independent testing of files and commands.
- **How it showed.** A script that saves its program's files after a crash did so under MPICH, and not here.
- **Cause.** Only the rank told its script of the program's end, as it exited.
- **Fix.** After the last crash, once all output is published, the launcher tells the script itself and waits for its end. The job keeps the crash's code.
- **Test.** `tests/bugs/process/crash-skips-rest-of-script.py`.
- **Tried in vain.** Without a limit, a script that waited for another rank's kept the job for good (E31, found by independent testing of this fix;
  `tests/bugs/process/crash-awaits-script-for-ever.py`).
- **Still open.** A script that needs more than 20 s after the crash is killed, which is said.
