# A11: `attach` doubled stdout in a log that also takes stderr

- **Found by** independent testing of files.
- **How it showed.** A line was there twice after a kill.
- **Cause.** One stream wrote between the other's record of the file's size and its write, so the successor looked in the wrong place.
- **Fix.** If both streams are one file, they take turns. The successor also looks after other writers' lines, and no longer takes a line that merely begins alike for a torn write.
- **Test.** `tests/bugs/operations/attach-doubles-log-with-stderr.py`. `an_interrupted_write_is_told_from_another_writers_lines`.
- **Cost.** In such a file each stream may wait for one sync of the other's.
