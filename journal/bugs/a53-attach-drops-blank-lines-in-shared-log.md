# A53: `attach` dropped lines from a log of both streams

- **Found by** independent testing of the operator's tools.
- **How it showed.** With `>> log 2>&1` and blank lines on both streams, 132 of 138 were left after kills of the launcher, with code 0.
- **Cause.** Stderr had recorded the log's size, and had not written yet. The successor showed stdout first, and then took that line for the interrupted write.
- **Fix.** The stream whose write began last is opened first. The two take turns from the record to the end of the write, so any earlier write is whole.
- **Test.** `tests/bugs/operations/attach-drops-blank-lines-in-shared-log.py`.
- **Cost.** None.
