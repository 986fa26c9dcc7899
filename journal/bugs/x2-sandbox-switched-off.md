# X2: a job could switch its sandbox off

**How it showed.** Ranks used up the launcher's descriptors during the first `system()`, and all later commands ran
unconfined. After `chmod 0 .` a command that put the mode back found the token file and the records uncovered.

**Cause.** Any error in probing the kernel meant "not supported", and was remembered. Any error in looking for a private file
meant "absent".

**Fix.** Both fail closed. `Support::here` believes only the kernel's refusals (`ENOSPC` only where the limit of namespaces
is 0), remembers no error, and is asked before the job starts. A private path counts as absent only if it does not exist, or
lies behind another user's folder, which the job cannot open either. On any other error the process does not start.

**Tests.** `tests/bugs/security/sandbox-switched-off.py` and `uncover-by-chmod.py`.

**Cost.** While a job keeps its own directory unreadable, its commands and new ranks do not start.

**Attacked** by reading how a policy becomes mounts. With `/` hidden nothing was covered: [X21](x21-data-folder-undoes-hide.md).
