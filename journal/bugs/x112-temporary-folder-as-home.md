# X112: with `HOME=$TMPDIR`, a rank's children could make no temporary file

**How it showed.** `mktemp` failed with "Permission denied", wherever the job was launched.

**Cause.** The fix of [X40](x40-login-file-in-home.md) guards each writable home folder but `/tmp`, `/var/tmp` and `/dev/shm`, and every job may write in `$TMPDIR`.

**Fix.** That is not guarded either, unless it is the account's own home folder, whose files a login runs. The launcher still warns.

**Test.** `tests/bugs/security/temporary-folder-as-home.py`.

**Cost.** None.

**Attacked** with `TMPDIR` set to the account's own home folder. That stayed guarded until the account could not be looked up: [X220](x220-account-lookup-fails.md).
