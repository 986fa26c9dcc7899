# E100: a script read its program's input again

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** In `{ ./model; cat; } < deck`, `cat` began at the start. The code was 0.
- **Cause.** The rank has its own position, and never gave it back.
- **Fix.** At its exit it moves the script's open file there.
- **Test.** `tests/bugs/process/script-reads-programs-input-again.py`.
- **Cost.** One request for each such file that the program has moved in.
- **Still open.** Of a pipe or the job's stdin the rank takes up to 1 MiB at once, which the script then lacks (`script-lacks-rest-of-pipe.py`, expected to fail). A crash leaves the position alone.
