# M472: links to devices, `sendfile` and other rare ways with files differed from Linux's

**How it showed.** Each ended with code 0 and another result than under MPICH, without a fault. Random file calls and small programs, compared with MPICH, found them.

| The program | Cause | Fix |
| --- | --- | --- |
| wrote to a log that was a link to `/dev/stdout`, and emptied the file that had the job's output | The launcher followed the link to its own descriptor. | It follows no link in `/dev` or `/proc`. For a link to a standard stream, `/dev/zero` or a random device, the rank opens its own (`intercept/src/files/names.rs`). |
| copied a file by `sendfile` or `copy_file_range`, and got an empty one | They failed, so that callers would fall back, which many do not. | They read and write (`intercept/src/system_calls.rs`). |
| removed a file relative to a removed folder, and lost one in a new folder of that name | The descriptor kept its old path. | The call fails with `ENOENT`. |
| set `umask(077)`, and its command made a file that all could read | Commands had the launcher's mask. | The command is prefixed with `umask`. |
| was started by a script that had set `umask 077`, and made such files itself | So had the rank. | The launcher reads the stand-in's mask, and passes it on with the script's other settings. |
| mapped a file that had been renamed since it was opened, and missed later writes | It was watched under its old name. | The rank asks for the new one first. |

**Tests.** `links-and-copies-differ.py` and `scripts-mask-is-lost.py` in `tests/bugs/process`.

**Cost.** A shared mapping may wait once more for the launcher. A new field in a script's setting.

**Also seen,** and fixed since: a mapping of a removed file missed writes ([M40](m40-mapping-misses-writes.md)), `fstat` gave an old time ([M541](m541-stale-time.md)), and a record lock was refused ([M540](m540-record-locks-end-wrongly.md)).

**Attacked** with links into `/proc` and `/dev/fd`, directly and through folders: none gave the launcher's descriptors or memory. Masks for `O_TMPFILE` and from before joining showed [M542](m542-lost-masks.md).
