# E32: a log that a script shares with a background command is slow

- **Found by** independent testing of the fix of E4.
- **How it shows.** Under `exec >log 2>&1; sleep 2 &`, 2,000 lines on stderr take 11 to 27 s on a busy host, for 0.01 s.
- **Cause.** Each write waits for the launcher, which has the shared position.
- **Test.** `tests/bugs/process/shared-log-crawls.py`, which is expected to fail.
- **Rejected, untried.** Setting `O_APPEND` on the script's open file would spare the waits, but misplace the writes of any process that seeks in it.
- **Open.** The fix is kept, since E4 lost data.
