# E40: a script's `< deck` was taken for the launcher's stdin

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** If the launcher's stdin was the same file, all ranks but the first read nothing. The code was 0.
- **Cause.** The launcher knew its stdin by the inode alone.
- **Fix.** Only rank 0 can have it, and only if a flag that the launcher changes for a moment shows in the stand-in too.
- **Test.** `tests/bugs/process/scripts-deck-is-taken-for-stdin.py`.
- **Rejected.** `kcmp`, which containers commonly forbid.
