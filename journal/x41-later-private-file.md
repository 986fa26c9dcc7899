# X41: a private file that appears later is not hidden from a running rank

**How it shows.** A rank's child read a `~/.netrc` of mode 0600 that was made while the job ran.

**Cause.** A sandbox covers what is private when it is made.

**Open.** No fix has been tried. The home folder could be replaced by one that has only the entries which were open at that time.

**Test.** `tests/bugs/security/later-private-file-readable.py` is expected to fail.
