# X111: a job in the home folder reaches a hidden file that appears later

**How it shows.** While a job ran in the home folder itself, its user made `.netrc` and saved `.profile` as an editor does. A rank's child read the one and appended to the other.

**Cause.** As in [X41](x41-later-private-file.md): a sandbox covers what is there when it is made, and a cover falls off when its file is replaced. File requests, and commands that start later, are refused.

**Why no sandbox prevents it.** The fixed list of entries that mends X41 would keep the job from seeing the files that it makes itself. Landlock cannot tell those from the user's either.

**Tried, and taken out,** with X41: Landlock withheld reading and writing in the home folder but for the entries that were there, and [the supervisor](x110-children-in-home.md) opened later ones.
The script passed. But `cp /bin/echo tool && ./tool` was refused, since no supervisor can carry out an `execve`. So were a new named pipe, and `/dev/stdout` where that led to a new file.
Those two are writes, so withholding only the right to write would break them too.

**What a fix must do.** `~/tool` and `~/.netrc` both appear in one folder after the sandbox is made. The first must be run, and the second not read. A Landlock rule for the folder grants both, and without one both are refused;
no rule or mount can name a file that is yet to come. Covers on empty stand-ins would change the user's account, since an empty `.bash_profile` shadows `.profile`, and fall off at a rename.
To stop the job when a hidden file appears comes after the read, and would end jobs whenever an editor or a shell saves its own. So this too takes [a process that judges each `open`](x41-later-private-file.md).

**Fix: such a launch takes consent.** A job whose directory, or `--wdir`, is the home folder or lies above it is refused unless `--allow-write` covers the home folder. That option always gave a job
the same reach, so a second one would have said nothing new. Nothing could be deleted: a job with the option still needs its names made for it, and its login files refused.

**Test.** `tests/bugs/security/home-job-reaches-later-file.py`.
