# I146: a reset connection looked whole

- **Found by** independent testing of the fix of I70. No release had this.
- **How it showed.** The program saw a clean end in place of `ECONNRESET`.
- **Cause.** The call that went on after a part used up the socket's error.
- **Fix.** It polls first, and stops at an error.
- **Test.** `tests/bugs/process/reset-connection-looks-whole.py`.
