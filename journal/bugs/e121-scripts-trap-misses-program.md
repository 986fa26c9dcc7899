# E121: a script's `trap '' USR1` did not reach its program

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** The program died of that signal.
- **Cause.** The stand-in passed on only ignored `SIGHUP`, `SIGINT` and `SIGTERM`.
- **Fix.** It does so for each signal that it relays.
- **Test.** `tests/bugs/process/scripts-trap-misses-program.py`.
- **Cost.** None.
