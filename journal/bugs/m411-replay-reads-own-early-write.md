# M411: a replay from the start reads what its commands wrote the first time

**How it shows.** A wrapper's command reads a flag from a file, sets it there, and prepares the input by what it has read. The rank is lost before its first checkpoint. The command runs again, finds the flag set, and prepares
another input. The code is 0. A command that counts through a hard link that it has just made also counts twice.

**Cause.** Nothing records what is done before joining ([R41](r41-calls-that-bypass-the-launcher.md)), and the file's old contents are gone. A replay may read any file that has not been written since the rank joined.
A command that writes the flag with truncation always went unnoticed. One that writes it in place, as Fortran does, stopped the job until [M500](m500-own-early-file-stops-replay.md), and now goes on, since it writes the same bytes again.
A link counts as a name that the replay has written itself.

**Tried: refusing to open for reading what has been written since the launch.** That stopped the job where `cat` read the flag. But it also stopped `test -f grid || make_grid; cat grid`, which is right today, and it missed reads through an open for update and through the link.
The calls do not tell a flag that has changed from a grid that was made once. Undoing M500 would stop every replay in which a Fortran command opens a file that was made since the launch, and leave the truncating form as it is.

**Narrowed.** The commonest form, a counter that is read and then written anew, now stops the job. If the replay reads a file that was written between the launch and the first joining, and then writes or replaces it,
the old bytes are kept aside. Unless the file has them again as the rank joins, the code is 1 (`intercept/src/files/early/changes.rs`). So `sed -i` goes on if it comes to the same.
That costs a copy of such a file, up to 256 MiB, and a needless stop where a command reads a process id or a date and then writes its own ([M346](m346-harmless-rewrite-stops-replay.md)).

**Open.** A flag that the replay only reads, or sets to the same bytes; a read through an open for update; and a rank that had never joined. For the flag, the replay makes the very calls that it makes for the grid,
and finds the same. So no rule for the replay can stop the one and pass the other. That needs a record of all that commands do before the rank joins, which [R41](r41-calls-that-bypass-the-launcher.md) tried.

**Tests.** `replay-counts-twice.py` in `tests/bugs/process`. `replay-reads-own-early-write.py` is expected to fail.

**Attacked** with 28 commands, such as `cp`, `sed -i`, `make`, `tar`, `git` and a compiler, before and after that change. 24 go on as before. Four now stop needlessly, each of which opens a file for reading and then leaves
a process id or a time in it: among them `flock lock sh -c 'echo $$ > lock'` and `cmp -s new old || mv new old`. The change stays, since these make the calls of a counter, whose answer was wrong.
