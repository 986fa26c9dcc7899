# X41: a private file that appears later is not hidden from a running rank

**How it shows.** A rank's child read a `~/.netrc` of mode 0600 that was made while the job ran.

**Cause.** A sandbox covers what is private when it is made.

**Open.** File requests, and commands that start later, do hide such a file ([X16](x16-private-file-in-open-folder.md)), but for commands one that is deep in a
home folder of over 2,000 entries. For a process that runs already, the home folder could be replaced by one with a mount for each entry that was open at its start.
That was not built: a script would read the old contents of an input that has been replaced, and deeper files would still show.

**Test.** `tests/bugs/security/later-private-file-readable.py` is expected to fail.
