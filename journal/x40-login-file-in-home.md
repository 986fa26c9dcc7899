# X40: a job in the home folder can make a login file

**How it shows.** `system("echo true > .bash_login")` succeeded.

**Cause.** Mounts cover only names that exist, and Landlock cannot except a name from a writable folder.

**Open.** Three fixes were worked out and not built. Refusing such a launch, or making the top of the home folder read-only for commands, breaks an
ordinary `system("cp a b")` or wrapper script there. Placeholders to mount over would litter the home folder, break `mkdir ~/.ssh`, and cover only known
names. Removing new hidden files afterwards cannot tell the job's from the user's, and comes too late for a login in between.

**Test.** `tests/bugs/security/home-job-makes-login-file.py` is expected to fail.
