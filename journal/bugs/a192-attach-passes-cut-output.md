# A192: `attach` gives 0 for an ended job whose spool was cut short

- **Found by** independent testing of the operator's tools.
- **How it showed.** It prints a part. So does `logs`, if the cut is between frames and takes only what was never shown.
- **Cause.** Nothing records a spool's final length, and `attach` takes a bad end for a torn write.
- **Open,** and not tried. The length could be recorded when the job's folder is retired.
- **Test.** `tests/bugs/operations/attach-passes-cut-output.py`.
