# A191: `restart` kept an update that leaves a touched file's time alone

- **Found by** review of the fix of A182.
- **How it showed.** As [A182](a182-restart-keeps-update-with-old-time.md), if the file's time has changed since the log saved it, as by an earlier command's `touch`.
- **Cause.** The saved checksums are compared only under the time that they were saved with. Otherwise a user's edit between two commands would count as the job's.
- **Fix.** A digest is taken whenever a command opens a file for update that no other has open so, and is compared at the command's end. Times decide nothing any more.
- **Cost.** Each such open reads the file once more.
- **Test.** `tests/bugs/operations/restart-keeps-update-after-touch.sh`.
