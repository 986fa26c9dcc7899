# E9: a crash skipped the rest of the script

- **Found by** independent testing of files and commands.
- **How it showed.** A script that saves its program's files after a crash did so under MPICH, and not here.
- **Cause.** Only the rank told its script of the program's end, as it exited.
- **Fix.** After the last crash, once all output is published, the launcher tells the script itself and waits for its end. The job keeps the crash's code.
- **Tests.** `tests/bugs/process/crash-skips-rest-of-script.py` and `crash-cuts-long-script-short.py`.
- **Cost.** A script that never ends, as one that waits for another rank's, keeps the job until it is cancelled (E31). The launcher says so after 10 s.
- **Tried in vain.** A limit of 20 s, which killed scripts amid the copy of their results.
