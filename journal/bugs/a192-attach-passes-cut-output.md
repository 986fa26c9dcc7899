# A192: `attach` gave 0 for an ended job whose spool was cut short

- **Found by** independent testing of the operator's tools.
- **How it showed.** It prints a part. So does `logs`, if the cut is between frames and takes only what was never shown.
- **Cause.** Nothing records a spool's final length, and `attach` takes a bad end for a torn write.
- **Fix.** A file beside the spool has the length up to which that is durable (`cli/src/spool/length.rs`). `logs` and `attach` print what is there, name the spool, and give 1.
  The length is noted after each frame, and not only at the job's end, since a job may end without a launcher. It needs no sync, since an older length is true too.
- **Test.** `tests/bugs/operations/attach-passes-cut-output.py`.
