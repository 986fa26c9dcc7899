# E179: after `attach`, commands got the new shell's limits

- **Found by** independent testing of the operator's tools.
- **How it showed.** A tool that needed the launch's `ulimit -s` crashed, and the job's code was 0.
- **Cause.** A command inherited the limits of whichever launcher ran it.
- **Fix.** It gets the stack limit from the job's description, as ranks do.
- **Test.** `tests/bugs/operations/attach-changes-commands-limits.py`.
- **Cost.** Three system calls for each command.
- **Still open.** The description has no other limit (`attach-changes-commands-file-limit.py` in `tests/bugs/process`, expected to fail).
