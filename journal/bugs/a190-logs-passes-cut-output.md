# A190: `logs` printed a part of the output, and gave 0

- **Found by** independent testing of the operator's tools.
- **How it showed.** An ended job's spool was cut short, or ended in zeros.
- **Cause.** A bad last frame was taken for one that is still being written.
- **Fix.** Once the job has ended and has no launcher, `logs` fails, after printing what there is, if the spool has a bad end or less than was shown. [A192](a192-attach-passes-cut-output.md) is what remains.
- **Test.** `tests/bugs/operations/logs-passes-cut-output.py`.
