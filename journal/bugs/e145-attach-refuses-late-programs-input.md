# E145: `attach` refuses the input of a late program

- **Found by** independent testing of the fix of [E102](e102-first-run-takes-input.md).
- **How it shows.** A script's Python reads some of the job's piped stdin before `MPI_Init`. Given the same input, `attach` leaves with 75.
- **Cause** (from reading the code). The launcher counts what the first run has read as taken by the script.
- **Fix.** The launcher counts those bytes as given to the rank when the program starts.
- **Test.** `tests/bugs/process/attach-refuses-late-programs-input.py`.
- **Cost.** None.
