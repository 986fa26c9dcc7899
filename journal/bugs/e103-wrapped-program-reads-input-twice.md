# E103: a wrapper's program read stdin twice

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** What it had read before `MPI_Init` came again after it. The code was 0.
- **Cause.** It dropped its copy as it took the rank's place, and the wrapper had not passed over that part.
- **Fix.** The wrapper does so as it hands over.
- **Test.** `tests/bugs/process/wrapped-program-reads-input-twice.py`.
- **Cost.** None.
