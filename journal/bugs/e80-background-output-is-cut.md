# E80: the start of background work's output was lost

- **Found by** independent testing of the fix of E5.
- **How it showed.** On a local pool, `system("echo started; tool &")` lost the tool's first 8 bytes. The code was 0.
- **Cause.** The launcher opened the file of that output again to hold it, and wrote on from offset 0.
- **Fix.** It appends.
- **Test.** `tests/bugs/process/background-output-is-cut.py`.
