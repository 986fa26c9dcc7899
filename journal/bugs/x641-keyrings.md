# X641: a job could read and plant keys in its user's keyrings

**How it showed.** A rank, its child and a command each read a key from the session keyring of the shell that had launched the job, and added one. Kerberos keeps tickets there on many clusters, and a ticket is the user's account.

**Cause.** Keyrings are inherited, and neither mounts nor Landlock cover them. Only Kerberos' files were hidden.

**Fix.** The seccomp filter refuses `add_key`, `request_key` and `keyctl` with `EPERM`, as containers do (`sandbox/src/filter.rs`). A new session keyring would not have served: the user's own keyrings are found by user id.

**Test.** `tests/bugs/security/keyring-within-reach.py`. By hand: the three calls and their neighbours, also as a 32-bit program makes them.

**Cost.** Four more steps in the filter. A command that needs a ticket must be given a file with it, by `KRB5CCNAME` and `--allow-read`. What the kernel itself does with keys, as for a file system, does not pass the filter.

**Attacked** with `git`, `curl`, `ssh -G` and libkrb5 in a command. Only a `KEYRING:` ticket cache is refused, with an error. `su` fails for want of privileges, not of keys.
