# X111: a job in the home folder reaches a hidden file that appears later

**How it shows.** While a job ran in the home folder itself, its user made `.netrc` and saved `.profile` as an editor does. A rank's child read the one and appended to the other.

**Cause.** As in [X41](x41-later-private-file.md): a sandbox covers what is there when it is made, and a cover falls off when its file is replaced. File requests, and commands that start later, are refused.

**Open.** The fixed list of entries that mends X41 would keep the job from seeing the files that it makes itself. Landlock cannot tell those from the user's either.

**Tried, and taken out,** with X41: Landlock withheld reading and writing in the home folder but for the entries that were there, and [the supervisor](x110-children-in-home.md) opened later ones.
The script passed. But `cp /bin/echo tool && ./tool` was refused, since no supervisor can carry out an `execve`. So were a new named pipe, and `/dev/stdout` where that led to a new file.
Those two are writes, so withholding only the right to write would break them too.

**Test.** `tests/bugs/security/home-job-reaches-later-file.py` is expected to fail.
