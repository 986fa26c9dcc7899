# V101: a script that had been closed was still busy

- **Found by** independent testing of children and scripts.
- **How it showed.** A rank rewrote a script, closed it and ran it, while other ranks called `system()`. 3 to 12 of 100 starts failed with `ETXTBSY`, and the code was 0.
- **Cause.** The launcher's fork for another rank's command had the written file open until its `exec`.
- **Fix.** Before a child or command starts after such a file was closed, the launcher waits for its earlier forks. A pipe that they all inherit tells when they are over (`files/src/service/open_files/executables.rs`).
- **Test.** `tests/bugs/process/closed-script-is-busy.py`. It cannot force the race.
- **Cost.** That wait holds up all ranks' requests, and lasts 30 ms more if the file has another writer.
