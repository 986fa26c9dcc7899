# I51: a tool that a rank executed after `MPI_Finalize` ran twice

- **Found by** independent testing of clients and connectors.
- **How it showed.** The rank was killed amid the tool. Its replay appended to a file again, with code 0 and no notice.
- **Cause.** Nothing recorded that the tool had started, so no guard watched its second run.
- **Fix.** Its start is recorded as a child's. A replay that finds that runs it as a guarded child, and exits with its code.
- **Rejected, untried.** Running it as a child the first time too would change its process id, its signals and what it inherits, in jobs that lose nothing.
- **Test.** `tests/bugs/process/executed-tool-runs-twice.py`.
- **Cost.** Such an `exec` waits for the launcher once. As for any child, the job stops if the second run would change a file twice.
