# X16: a file that only its owner may read is not hidden in an open folder

**Open.** `~/Downloads/cloud.pem`, of mode 0600, is readable to a job.

**What was considered.** Mounts and Landlock go by path, so each such file would have to be found first, by a walk of the
whole home folder for every process. Under a umask of 077 that is every file. The launcher could refuse requests by mode, but
a command or a rank's child would still read the file.

**Test.** `tests/bugs/security/private-file-in-open-folder.py`, expected to fail.
