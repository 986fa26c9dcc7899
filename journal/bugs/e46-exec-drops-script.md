# E46: an `exec` after `MPI_Finalize` lost the redirections and the rest of the script

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** Under `./model < deck > log; echo done >> log`, the executed tool read nothing, and the log stayed empty. The code was 0.
- **Cause.** Only the rank's library serves those descriptors and tells the script of the end, and the `exec` removed it.
- **Fix.** A rank that is needed so runs the tool as its child, as [a replay](i51-executed-tool-runs-twice.md) does, and exits with its code.
- **Test.** `tests/bugs/process/exec-drops-script.py`.
- **Cost.** That tool has another process id, and does not get the signals that are passed on to its rank.
