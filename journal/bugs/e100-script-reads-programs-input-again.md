# E100: a script read its program's input again

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** In `{ ./model; cat; } < deck`, `cat` began at the start. The code was 0.
- **Cause.** The rank has its own position, and never gave it back.
- **Fix.** At its exit it moves the script's open file there.
- **Test.** `tests/bugs/process/script-reads-programs-input-again.py`.
- **Cost.** One request for each such file that the program has moved in.
- **Pipes.** The rank read up to 1 MiB ahead. The stand-in now copies a pipe's bytes by `tee(2)`, and takes only those that the rank has used (`script-lacks-rest-of-pipe.py`). A file on the job's stdin is moved back.
  That costs a second copy and a pipe of twice the size. If another process reads the same pipe meanwhile, the job stops.
- **The job's stdin.** While rank 0's script waits, the launcher does the same with a pipe or socket there (`script-lacks-rest-of-jobs-pipe.sh`).
- **Named pipes and terminals** are read only as far as the program asks, since other processes may share them. Each 4 KiB of stdio then waits for the launcher, which is why other pipes are copied.
- **A crash** gives nothing back, and the job's code is not 0 then.
