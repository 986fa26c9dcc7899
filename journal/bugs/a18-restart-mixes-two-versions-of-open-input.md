# A18: after `restart` an open input gave bytes of two versions

- **Found by** independent testing of the operator's tools.
- **How it showed.** A rank read on in a file that had replaced its input, with code 0.
- **Cause.** A checkpoint took any file at the path, since a rollback may put a copy there.
- **Fix.** It has each open file's identity. The dry run accepts that file, the log's copy of it, or one with its size and time. Any other is named, and takes `--force`.
- **Test.** `tests/bugs/operations/restart-mixes-two-versions-of-open-input.py`.
- **Cost.** The old version is not kept. That would take a link to every open input, which commands would see.
