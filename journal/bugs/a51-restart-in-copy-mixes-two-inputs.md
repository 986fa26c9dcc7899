# A51: in a copy of the job's directory, a rank read two versions of an input

- **Found by** independent testing of the operator's tools.
- **How it showed.** An open input was replaced, and the directory moved by `cp -a`. The restarted rank read on in the new file, with code 0.
- **Cause.** Every inode differs in a copy, so the whole comparison was skipped there. So it was for a file that the job had renamed.
- **Fix.** Size and time of modification decide. A time may have been rounded down, as by `tar`. The log's own files show whether the copy has kept times at all.
- **Tests.** In `tests/bugs/operations`: `restart-in-copy-mixes-two-inputs.py` and `restart-in-copy-knows-its-files.py`.
- **Cost.** In a copy, an open input that another program has only changed in place needs `--force` too.
- **Left.** In a copy without times, a replacement of the same size goes unnoticed. Only a checksum of every open input at each set would show it.
