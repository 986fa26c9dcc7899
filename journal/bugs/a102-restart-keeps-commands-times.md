# A102: `restart` kept a time that a command had set by name

- **Found by** independent testing of the operator's tools.
- **How it showed.** After `touch -c`, an earlier test of which file is newer decided otherwise, with code 0.
- **Cause.** No filter picked `utimensat`.
- **Fix.** With an archive, both filters pick the calls that set times by name. They are logged as the open of a plain `touch` is.
- **Test.** `tests/bugs/operations/restart-keeps-commands-times.py`.
- **Cost.** Each such call waits for the launcher, and an old file is saved whole.
- **Left.** The times of a folder, a link or a read-only file stay, and so do those set through a descriptor that only reads, and extended attributes (`restart-keeps-commands-attributes.sh`).
