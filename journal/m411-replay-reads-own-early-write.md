# M411: a replay from the start reads what its commands wrote the first time

**How it shows.** A wrapper's command reads a flag from a file, sets it there, and prepares the input by what it has read. The rank is lost before its first checkpoint. The command runs again, finds the flag set, and prepares
another input. The code is 0. A command that counts through a hard link that it has just made also counts twice.

**Cause.** Nothing records what is done before joining ([R41](r41-calls-that-bypass-the-launcher.md)), and the file's old contents are gone. A replay may read any file that has not been written since the rank joined.
A command that writes the flag with truncation always went unnoticed. One that writes it in place, as Fortran does, stopped the job until [M500](m500-own-early-file-stops-replay.md), and now goes on, since it writes the same bytes again.
A link counts as a name that the replay has written itself.

**Tried: refusing to open for reading what has been written since the launch.** That stopped the job where `cat` read the flag. But it also stopped `test -f grid || make_grid; cat grid`, which is right today, and it missed reads through an open for update and through the link.
The calls do not tell a flag that has changed from a grid that was made once. Undoing M500 would stop every replay in which a Fortran command opens a file that was made since the launch, and leave the truncating form as it is.

**Test.** `tests/bugs/process/replay-reads-own-early-write.py`, which is expected to fail.
