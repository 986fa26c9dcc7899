# A182: `restart` kept an update that had left the file's time alone

- **Found by** independent testing of the operator's tools.
- **How it showed.** A tool added 1 through a mapping of a file on tmpfs. After a restart the count was 2, with code 0.
- **Cause.** An equal size, mode and time were taken to prove that a command had not written a file that it had opened for writing.
- **Fix.** The file must also have the checksums that the log has saved under that time. [A191](a191-restart-keeps-update-after-touch.md) is what remains.
- **Test.** `tests/bugs/operations/restart-keeps-update-with-old-time.py`.
- **Cost.** With an archive, the launcher reads such a file once more at the end of each command that has opened it. This was not measured.
