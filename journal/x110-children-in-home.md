# X110: a rank's child can make no file at the top of the home folder

**How it shows.** In a job that is launched in the home folder itself, `subprocess.run(["mkdir", "out"])` fails with "Permission denied". So does any new name of a rank's
child there, or in a folder that was made there after the rank's start. If that home folder lies in `/tmp`, the same holds for `/tmp`. The launcher says so at the start.

**Cause.** The fix of [X40](x40-login-file-in-home.md). Landlock withholds the right to make names there, and only scripts and commands have a supervisor that makes them instead.

**Open.** No fix has been built. The rank cannot make the names, since it is in the same sandbox. The agent would have to supervise the children of every such rank,
and a process can have only one seccomp listener, which a child that runs again [needs already](m12-children.md). To give ranks the right back would let any job there take the account at the next login.

**Test.** `tests/bugs/security/home-job-child-makes-nothing.py` is expected to fail.
