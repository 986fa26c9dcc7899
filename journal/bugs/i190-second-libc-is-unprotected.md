# I190: a library of `dlmopen` is unprotected

- **Found by** independent testing of the clients, with [I171](i171-isolated-plug-in-is-unprotected.md).
- **How it shows.** After one kill, a file to which the plug-in appends has 15 lines for 10, and the code is 0.
- **Cause.** The namespace has a second libc, which is not redirected.
- **Open.** The job now names the call. No fix was tried: the replacements would have to use that libc's `errno`, heap and streams. Stopping the job would break plug-ins that only compute. `tests/bugs/process/second-libc-is-unprotected.py` is expected to fail.
- **From reading the code.** I171 also stays for a function that a later library interposes too, and for what a constructor has looked up before ours runs.
