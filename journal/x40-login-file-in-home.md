# X40: a job in the home folder can make a login file

**How it shows.** `system("echo true > .bash_login")` succeeded.

**Cause.** Mounts cover only names that exist, and Landlock cannot except a name from a writable folder.

**Open.** No fix has been tried. Such a launch could be refused, or its commands could get the home folder read-only.

**Test.** `tests/bugs/security/home-job-makes-login-file.py` is expected to fail.
