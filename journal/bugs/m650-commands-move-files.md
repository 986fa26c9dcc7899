# M650: commands and scripts could not move or link a file into another folder

**How it showed.** Random file calls and commands, compared with MPICH, without a fault. After `system("mv log old/")` the rank's further writes to its open `log` were lost, with code 0,
since `mv` had fallen back to copying. `ln` and Python's `os.replace` failed with `EXDEV`.

**Cause.** Commands and scripts had two Landlock rulesets. The outer one, which they shared with a thread of the launcher's, only scoped abstract sockets (Linux 6.12). Beneath a ruleset for files, one
that does not grant `REFER` denies it. It cannot grant that either, since it would then forbid the sandbox's mounts.

**Fix.** They have one ruleset, as ranks do. A script's process makes the launcher's socket within its sandbox, and sends it to the launcher (`files/src/service/script.rs`).

**Test.** `tests/bugs/process/command-moves-open-file.py`.

**Cost.** A pair of sockets while a script starts.

**The limit.** The job's directory and each other writable folder are mounts of their own, so between those a command still gets `EXDEV`, as between file systems.

**Attacked** with the same random calls under losses, `attach` and `restart`, which found [L653 and L654](l653-needless-loss-of-the-undo-log.md).

**Attacked** again by moving and linking private files, the token, the records and the folders around them, from a home folder and from a subfolder. Nothing could be read that was hidden before.

**Attacked** with Landlock alone, by linking, renaming and swapping keys and hidden folders into writable ones, and files into the home folder: all were refused.
A job that runs in the home folder itself reads them directly there, as it is warned.
