# X16: a file that only its owner may read is not hidden in an open folder

**Open.** `~/Downloads/cloud.pem`, of mode 0600, is readable to a job.

**What was considered.** Mounts and Landlock go by path, so each such file would have to be found first, by a walk of the
whole home folder for every process. Under a umask of 077 that is every file. The launcher could refuse requests by mode, but
a command or a rank's child would still read the file.

**Test.** `tests/bugs/security/private-file-in-open-folder.py`, expected to fail.

**Attacked** by giving 2000 such files to `--hide`, as one walk at the launch would. That hides them, but a one-rank job took 3 to 4 s
instead of 1 to 2 on a busy computer, and each rank and command pays for the mounts. It would also hide inputs of mode 0600. Not adopted.
