# X113: the launcher could read a killed command's call from another process

**How it showed.** By reading only. A command could queue a `symlink` and be killed. If a process outside the sandbox got its id in time, the link's text and name came from that one's memory.

**Cause.** The launcher, which [makes names in a home folder](x40-login-file-in-home.md), reads the arguments by process id.

**Fix.** Having read them, it asks the kernel whether the call still waits.

**Test.** `a_call_that_no_longer_waits_…` in `files/src/service/making.rs`.

**Cost.** One `ioctl` for each such call.

**Attacked** on real processes: a command was killed in `symlink` while the launcher was stopped, and a process outside got its id, with a secret at the same address. No link was made.
Without the kill the command's own was.
